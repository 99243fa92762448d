package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// refusingAfterStalls stops each of 12 nodes twice for 4 to 7 s, before or after a step's packets have left, and counts those that then refuse.
func refusingAfterStalls(t *testing.T, haveLeft bool) (refusing int) {
	for seed := range uint64(12) {
		s := newSiege(t, 100+int(seed%2)*900, seed)
		s.settle(Config{})
		for range 2 {
			for s.step(); s.advanced != s.now; {
				s.step()
			}
			for ; haveLeft && len(s.flying) > 0; s.flying = s.flying[1:] {
				s.carry(s.flying[0])
			}
			s.pause(4*time.Second + time.Duration(seed)*Step)
		}
		for range 10 * time.Second / Step {
			if s.step(); !s.serving() {
				refusing++
				break
			}
		}
	}
	return refusing
}

func TestStallsAreTakenForACutOnlyIfTheyHoldUpTheChallenges(t *testing.T) {
	t.Parallel()
	const format = "%d of 12 nodes refuse, though every peer answers"
	if refusing := refusingAfterStalls(t, true); refusing > 0 {
		t.Errorf(format, refusing)
	}
	refusing := refusingAfterStalls(t, false)
	knownbug.Shows(t, "k52-stolen-core", refusing > 0, format, refusing)
}
