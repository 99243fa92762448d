package core

import (
	"testing"
	"time"
)

// refusalsAfterAStall stops nodes for 4 to 7 s before the packets of a step have left. It counts those that then refuse.
func refusalsAfterAStall(t *testing.T, nodes uint64) (refused int) {
	for seed := range nodes {
		s := newSiege(t, 100+int(seed%2)*900, seed)
		s.settle(Config{})
		for s.step(); s.advanced != s.now; {
			s.step()
		}
		stall := 4*time.Second + time.Duration(seed)*Step
		s.pause(stall)
		s.victim.SentAfter(stall)
		for range 10 * time.Second / Step {
			if s.step(); !s.serving() {
				t.Log(s.describe())
				refused++
				break
			}
		}
	}
	return refused
}

func TestAStallBeforeAStepsChallengesLeaveIsNotTakenForACut(t *testing.T) {
	t.Parallel()
	if refused := refusalsAfterAStall(t, 12); refused > 0 {
		t.Errorf("%d of 12 nodes refuse, though every peer answers", refused)
	}
}
