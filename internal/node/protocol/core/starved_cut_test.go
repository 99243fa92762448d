package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// servesStarved returns for how long, up to a limit, a node serves after losing so many percent of the network.
// From 4 s before that, its steps begin up to a second late and honest peers answer up to 2.5 s late.
func servesStarved(t *testing.T, prefixes, percent int, seed uint64, limit time.Duration) time.Duration {
	s := newSiege(t, prefixes, seed)
	s.join(Config{})
	s.passUntil(true, time.Minute)
	s.pass(35 * time.Second)
	s.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return Step * time.Duration(s.random.IntN(11)) }
	cut := s.now + 4*time.Second
	for s.serving() && s.now < cut+limit {
		if s.now >= cut {
			s.blocked = prefixes * percent / 100
		}
		before := s.advanced
		if s.step(); s.advanced != before {
			s.victim.sample()
			late := Step * time.Duration(2+s.random.IntN(3))
			s.victim.SetLate(late)
			s.advanced += late
		}
	}
	if s.now < cut {
		t.Errorf("siege %d refuses before the cut: %s", seed, s.describe())
	}
	return s.now - cut
}

// The far side of a split in halves has 45% of the prefixes, since attackers answer on both.
func TestStarvedNodeNoticesASplitInHalvesSoon(t *testing.T) {
	t.Parallel()
	const cuts = 24
	var sum time.Duration
	for seed := range uint64(cuts) {
		sum += servesStarved(t, 100, 45, seed, 40*time.Second) + servesStarved(t, 400, 45, seed, 40*time.Second)
	}
	if mean := sum / cuts / 2; mean > 10500*time.Millisecond {
		t.Errorf("it takes %v on average", mean)
	}
}

// stall is for a node whose host alone is starved. It makes a step, whose packets leave only 4 to 7 s later.
func (s *siege) stall() {
	for s.step(); s.victim.asked != s.now; {
		s.step()
	}
	s.victim.sample()
	stall := 4*time.Second + Step*time.Duration(s.random.IntN(12))
	s.pause(stall)
	s.victim.SentLate(s.now)
	s.victim.SetLate(stall)
}

func TestNodeThatKeepsTakingBackItsTriesNoticesASplitInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newSiege(t, 100+int(seed%3)*300, seed)
		s.settle(Config{})
		s.blocked = s.prefixes * 45 / 100
		for cut := s.now; s.serving(); s.stall() {
			// The limit is 20 s, and a stream's rounds are dealt up to 3 s early.
			if s.now-cut > 17*time.Second {
				t.Fatalf("siege %d still serves after %v: %s", seed, s.now-cut, s.describe())
			}
		}
	}
}

func TestNodeWhoseChallengesKeepLeavingLateSaysThatItIsCutOff(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 12, func(t *testing.T, seed uint64) {
		s := newSiege(t, 400, seed)
		s.settle(Config{})
		s.blocked = s.prefixes * 45 / 100
		for cut := s.now; s.now-cut < 20*time.Second; {
			s.stall()
		}
		if !s.victim.cutOff() {
			t.Error(s.describe())
		}
	})
}

func TestNodeThatKeepsStandingStillForLongCannotSayThatItIsCutOff(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 400, 1)
	s.settle(Config{})
	s.blocked = s.prefixes * 45 / 100
	for range 4 {
		s.pause(9 * time.Second)
		s.step()
	}
	knownbug.Shows(t, "starved-node-says-catching-up", !s.victim.cutOff(), "%s", s.describe())
}

func TestNodeAmongLatePeersWhoseChallengesAllLeaveLateStopsSoon(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newSiege(t, 400, seed)
		s.settle(Config{})
		s.lag = 2 * time.Second
		s.passWhile(true, 5*time.Second)
		s.blocked = s.prefixes * 45 / 100
		for cut := s.now; s.serving(); {
			if s.now-cut > 20*time.Second {
				t.Fatalf("siege %d still serves: %s", seed, s.describe())
			}
			for s.step(); s.advanced != s.now; {
				s.step()
			}
			s.pause(SendTime + Step)
			s.victim.SentLate(s.now)
		}
	}
}
