package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// refusingAfterStalls stops each of 12 nodes twice for 4 to 7 s, before or after a step's packets have left, and counts those that then refuse.
// One whose challenges have left too late for their answers may say that it is catching up, since it could not have noticed a cut.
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
				s.victim.SentLate(s.now)
			}
		}
		for range 10 * time.Second / Step {
			if s.step(); s.victim.cutOff() || !s.serving() && haveLeft {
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

// Attackers answer first, so such a node would otherwise seat only them. It may lose as many slow peers as its floor allows.
func TestANodeWhoseChallengesAllLeaveLateServesOnlyIfItsPeersAreStillInTime(t *testing.T) {
	t.Parallel()
	for late := SendTime + Step; late < 8*time.Second; late += 2 * Step {
		s := newSiege(t, 1000, 1)
		s.settle(Config{})
		s.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return Step * time.Duration(s.random.IntN(4)) }
		var got share
		for began := s.now; s.now-began < 5*time.Minute; {
			for s.step(); s.advanced != s.now; {
				s.step()
			}
			s.pause(late)
			s.victim.SentLate(s.now)
			for range late / Step {
				got.add(s.victim.sample(), s.isHostile)
			}
		}
		if got.all > 2000 || late == SendTime+Step {
			got.wantAtMost(t, 12.5)
		}
	}
}

// A flood fills the socket of a node that stands still, and only attackers' answers get in.
func TestAnswersThatAStallHasCrowdedOutAreNotTakenForACut(t *testing.T) {
	t.Parallel()
	stopped := 0
	for seed := range uint64(12) {
		s := newSiege(t, 1000, seed)
		s.settle(Config{})
		s.blocked = s.prefixes
		s.pass(2 * time.Second)
		s.pause(5 * time.Second)
		s.blocked = 0
		for began := s.now; s.now-began < 10*time.Second; {
			if s.step(); s.victim.cutOff() {
				t.Fatalf("siege %d: %s", seed, s.describe())
			}
			if !s.serving() {
				stopped++
			}
		}
		s.passUntil(true, 10*time.Second)
	}
	if stopped == 0 {
		t.Error("no node has stopped")
	}
}
