package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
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

func TestACrowdThatLeavesCappedProvidersGivesThemBackTheirWeight(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct {
		size, clouds, crowd int
		leaving, within     time.Duration
	}{
		{1000, 11, 4000, 0, 80 * time.Second}, {1000, 12, 8000, 0, 80 * time.Second}, {1000, 3, 4000, 0, 90 * time.Second},
		{500, 8, 1000, 0, 4 * time.Minute}, {10_000, 10, 8000, 0, 4 * time.Minute}, {1000, 10, 4000, 2 * time.Minute, 3 * time.Minute},
	} {
		s := amongClouds(t, c.size, c.clouds, c.crowd, uint64(seed))
		for range 10 {
			s.prefixes -= c.crowd / 10
			s.pass(c.leaving / 10)
		}
		s.pass(c.within)
		if weight := s.liveWeight(); weight < 0.97*float64(c.size) || s.victim.status().Relearned == 0 {
			t.Errorf("%+v: the living count for %.0f: %s", c, weight, s.describe())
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

func TestASmallCrowdThatLeavesCappedProvidersKeepsSomeOfTheirWeight(t *testing.T) {
	t.Parallel()
	s := amongClouds(t, 10_000, 20, 800, 1)
	s.prefixes -= 800
	s.pass(3 * time.Minute)
	weight := s.liveWeight()
	knownbug.Shows(t, "left-crowd-keeps-the-caps", weight < 9800, "the living count for %.0f", weight)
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

func TestLiarsWhoGoOnNamingACrowdThatHasLeftKeepMuchOfItsWeight(t *testing.T) {
	t.Parallel()
	const size, crowd, sieges = 1000, 500, 8
	least := float64(size)
	for _, baits := range []int{0, 120, 200} {
		mean := 0.0
		for seed := range uint64(sieges) {
			s := amongClouds(t, size, 10, crowd, seed)
			s.hostile, s.prefixes = size/10, size
			s.answerPulls(func(prefix.Host) (hosts []prefix.Host) {
				for i := range baits {
					hosts = append(hosts, s.host(size-1-i))
				}
				for _, i := range s.random.Perm(crowd)[:[]int{wire.MaxPacked, 160, 70}[baits/100]] {
					hosts = append(hosts, s.host(size+i))
				}
				return hosts
			})
			s.pass(2 * time.Minute)
			mean += s.liveWeight() / sieges
		}
		least = min(least, mean)
	}
	knownbug.Shows(t, "liars-spare-the-dead", least < 0.97*size, "the living count for %.0f", least)
}

func TestASilentProviderDelaysTheSheddingOfACrowdAtOthers(t *testing.T) {
	t.Parallel()
	const size, clouds, sieges = 1000, 10, 4
	weightAfter := func(silence bool) (mean float64) {
		for seed := range uint64(sieges) {
			s := amongClouds(t, size, clouds, 2000, seed)
			s.honest = func(i int, _, _ *wire.Packet) time.Duration {
				if silence && i >= size-clouds*size/50 && i%clouds == 0 {
					return never
				}
				return 0
			}
			s.pass(45 * time.Second)
			s.prefixes = size + clouds*size/500
			s.pass(time.Minute)
			mean += s.liveWeight() / sieges
		}
		return mean
	}
	alone, behind := weightAfter(false), weightAfter(true)
	knownbug.Shows(t, "silent-provider-delays-capped-crowd", behind < 0.95*alone, "the living count for %.0f, and for %.0f without the silence", behind, alone)
}
