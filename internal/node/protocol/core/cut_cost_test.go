package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// soundingsInACut returns how many a node makes on average until it stops, and how many of those after 4 s.
func soundingsInACut(t *testing.T, lostPercent int) (all, late float64) {
	const seeds = 30
	for seed := range uint64(seeds) {
		s := newSiege(t, 3000, seed)
		s.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return Step * time.Duration(s.random.IntN(4)) }
		s.join(Config{})
		s.passUntil(true, time.Minute)
		s.pass(40*time.Second + Step*time.Duration(seed%3))
		s.blocked = s.prefixes * lostPercent / 100
		for cut := s.now; s.serving() && s.now < cut+notice; {
			if s.step(); s.advanced == s.now {
				made := float64(s.victim.gate.Soundings()) / seeds
				all, late = all+made, late+choose(s.now >= cut+4*time.Second, made, 0)
			}
		}
	}
	return all, late
}

// Its tries that rule out a deep cut grow old then, and no soundings would renew them.
func TestDeepCutDrawsNoSoundingsJustBeforeTheStop(t *testing.T) {
	t.Parallel()
	if _, late := soundingsInACut(t, 55); late > 40 {
		t.Errorf("it makes %.0f", late)
	}
}

func TestSplitInHalvesDrawsMoreSoundingsThanItsStopNeeds(t *testing.T) {
	t.Parallel()
	all, _ := soundingsInACut(t, 45)
	knownbug.Shows(t, "split-draws-a-burst", all > 300, "it makes %.0f, where about 180 would do", all)
}
