package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/wire"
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
func TestStarvedNodeNoticesASplitInHalvesLate(t *testing.T) {
	t.Parallel()
	const cuts = 24
	var sum time.Duration
	for seed := range uint64(cuts) {
		sum += servesStarved(t, 100, 45, seed, 40*time.Second) + servesStarved(t, 400, 45, seed, 40*time.Second)
	}
	mean := sum / cuts / 2
	knownbug.Shows(t, "starved-node-notices-late", mean > 10500*time.Millisecond, "it takes %v on average", mean)
}
