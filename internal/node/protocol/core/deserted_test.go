package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// amongClouds returns a siege of so many counted prefixes. Each cloud has a tenth more tenants than its cap, and a part of the crowd.
func amongClouds(t *testing.T, size, clouds, crowd int, seed uint64) *siege {
	lone := size - clouds*size/50
	s := newSiege(t, size+clouds*size/500+crowd, seed)
	s.hostile, s.floor = size/10, RightFloor(size)
	s.settle(Config{MinReach: floorAlone, Rules: prefix.Rules{AS: byIndex(func(i int) int {
		if i < lone {
			return clouds + i
		}
		return i % clouds
	})}})
	return s
}

// liveWeight is what the prefixes that answer count for in the victim's memory.
func (s *siege) liveWeight() (sum float64) {
	rules := &s.victim.x.Rules
	for i := range s.prefixes {
		if host := s.host(i); s.novelty(host) == memory.Known {
			sum += s.victim.memory.WeightOf(rules.Of(host), rules.ASOf(host))
		}
	}
	return sum
}

// Only draws forget the dead of a node that serves, and a provider's cap is spread over those too.
func TestACrowdThatLeavesCappedProvidersKeepsSomeOfTheirWeight(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct{ size, clouds, crowd int }{{1000, 8, 2000}, {10_000, 20, 800}} {
		s := amongClouds(t, c.size, c.clouds, c.crowd, uint64(seed))
		s.prefixes -= c.crowd
		s.pass(5*time.Minute).wantAtMost(t, 12.5)
		weight := s.liveWeight()
		knownbug.Shows(t, "left-crowd-keeps-the-caps", weight < 0.98*float64(c.size), "%+v: the living count for %.0f", c, weight)
		if s.pass(40 * time.Minute); s.liveWeight() < 0.98*float64(c.size) {
			t.Errorf("%+v: in the end the living count for %.0f", c, s.liveWeight())
		}
	}
}

func TestProvidersThatAreOnlyCutOffStayKnownAndCastDoubtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := amongClouds(t, 1000, 8, 4000, seed)
		whole, cut := s.prefixes, s.now
		s.prefixes = 840
		s.passWhile(true, 6*time.Minute)
		s.prefixes = whole
		if weight, doubted := s.liveWeight(), s.victim.status().Relearned-cut; weight < 990 || doubted > 2*time.Minute {
			t.Errorf("siege %d: at the heal the living count for %.0f, and its draws were in doubt for %v", seed, weight, doubted)
		}
	}
}

func TestASecondCrowdThatLeavesHidesNobodyForLongFromANodeThatServes(t *testing.T) {
	t.Parallel()
	fewest := 10_000
	for seed, gap := range []int{20, 35, 45, 55, 70, 100} {
		s, first := newSiege(t, 10_000, uint64(seed)), 8
		s.hostile, s.neighbours = 0, func(i int) int { return []int{first, 8, 8, 8, 0, 0, 0, 0, 0, 0, 0, 0}[i%12] }
		s.settle(Config{})
		first = 0
		s.pass(time.Duration(gap) * time.Second)
		s.neighbours = nil
		s.pass(time.Minute)
		fewest = min(fewest, s.known())
		if s.pass(2 * time.Minute); s.known() < s.prefixes*98/100 {
			t.Errorf("after a gap of %d s it knows %d hosts of %d", gap, s.known(), s.prefixes)
		}
	}
	knownbug.Shows(t, "second-wave-stays-hidden", fewest < 9500, "after a minute it knows %d hosts", fewest)
}

func TestProvidersThatWereMostlyOutOfReachHaveTheirWeightAtTheHeal(t *testing.T) {
	t.Parallel()
	for seed, crowd := range []int{0, 0, 3000} {
		s := amongClouds(t, 15_000, 4, crowd, uint64(seed))
		whole := s.prefixes
		s.prefixes = 13_800 + 130
		s.passWhile(true, 110*time.Second)
		// The draws themselves forget about a seventh of them.
		if s.prefixes = whole; s.liveWeight() < 14_600 {
			t.Errorf("siege %d: the living count for %.0f", seed, s.liveWeight())
		}
	}
}

func TestASilentProviderDelaysNoRenewalForACrowd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := amongClouds(t, 5000, 1, 400, seed)
		// The provider has no guests, or its silence would be that of a first crowd.
		s.neighbours = func(i int) int { return 20 * (min(i, 4900) % 4 / 3) }
		s.pass(15 * time.Minute)
		s.prefixes = 4900
		s.pass(time.Duration(2+seed) * 25 * time.Second)
		s.neighbours = nil
		if s.pass(time.Minute); s.known() < s.prefixes*99/100-s.hostile/4 {
			t.Errorf("siege %d: it knows %d hosts of %d", seed, s.known(), s.prefixes)
		}
	}
}
