package core

import (
	"testing"
	"time"
)

// refusingAfterStalls stops each of 12 nodes twice for 4 to 7 s, before or after a step's packets have left, and counts those that then refuse.
// One that has sent nothing in time for over 10 s may say that it is catching up, since it could not have noticed a cut.
func refusingAfterStalls(t *testing.T, haveLeft bool) (refusing int) {
	for seed := range uint64(12) {
		s := newSiege(t, 100+int(seed%2)*900, seed)
		s.settle(Config{})
		stall := 4*time.Second + time.Duration(seed)*Step
		for range 2 {
			for s.step(); s.advanced != s.now; {
				s.step()
			}
			for ; haveLeft && len(s.flying) > 0; s.flying = s.flying[1:] {
				s.carry(s.flying[0])
			}
			s.pause(stall)
			if !haveLeft {
				s.victim.SentLate()
			}
		}
		for range 10 * time.Second / Step {
			if s.step(); s.victim.cutOff() || !s.serving() && (haveLeft || 2*stall <= 10*time.Second) {
				refusing++
				break
			}
		}
		s.passUntil(true, 10*time.Second)
	}
	return refusing
}

func TestStallsAreNotTakenForACut(t *testing.T) {
	t.Parallel()
	for _, haveLeft := range []bool{true, false} {
		if refusing := refusingAfterStalls(t, haveLeft); refusing > 0 {
			t.Errorf("%d of 12 nodes refuse, though every peer answers; the challenges had left: %v", refusing, haveLeft)
		}
	}
}

// The node must not serve on from draws that nobody counts.
func TestANodeWhoseChallengesAllLeaveLateSeatsNobodyAndStops(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	s.settle(Config{})
	began := s.now
	for s.now-began < Validity {
		for s.step(); s.advanced != s.now; {
			s.step()
		}
		s.pause(SendTime + Step)
		s.victim.SentLate()
		for _, p := range s.victim.sample() {
			if p.Challenged > began {
				t.Fatalf("a peer that was challenged after %v sits", p.Challenged-began)
			}
		}
	}
	if s.serving() {
		t.Error("it still serves")
	}
}
