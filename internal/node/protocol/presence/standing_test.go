package presence

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestANodeThatCannotVoteIsOnStandbyInANetworkThatVotes(t *testing.T) {
	l := newLine(t, 30, none)
	l.SetNetworkVotes(true)
	if l.AnswerFlags() != wire.Standby {
		t.Error("it is not on standby before its application has started")
	}
	l.SetAnswering(l.now + newsTime)
	if l.AnswerFlags() != 0 {
		t.Error("a node that answers is still on standby")
	}
	l.run(newsTime)
	if l.AnswerFlags() != wire.Standby {
		t.Error("it is not on standby though its application is silent")
	}
	if l.SetNetworkVotes(false); l.AnswerFlags() != 0 {
		t.Error("a reply that has expired counts in a network that does not vote")
	}
	l.SetOffered(false, 0)
	l.SetAnswering(l.now + time.Hour)
	if l.Offered() {
		t.Error("answering overrides the setting")
	}
}

func TestNoClaimOfItsPeersMovesANodeOnOrOffStandby(t *testing.T) {
	for _, votes := range []bool{false, true} {
		for _, claiming := range []float64{0, 0.15, 0.42, 0.52, 1} {
			l, random := newLine(t, 30, none), rand.New(rand.NewPCG(1, 2))
			l.SetNetworkVotes(votes)
			l.run(time.Second)
			for range 20 * 300 {
				var flags wire.Flags
				if random.Float64() < claiming {
					flags = wire.Standby
				}
				if l.NoteDraw(flags); l.Standing().Standby != votes {
					t.Fatalf("with votes = %t, the claims of %v of the draws do", votes, claiming)
				}
			}
		}
	}
}

func TestStandbyCanBeALease(t *testing.T) {
	l := newLine(t, 30, none)
	l.SetStandby(false, l.now+10*time.Second)
	before := l.AnswerFlags()
	l.run(10 * time.Second)
	if after := l.AnswerFlags(); before != 0 || after != wire.Standby {
		t.Errorf("flags %#x, and then %#x", before, after)
	}
}

func TestOnlyALeaseCountsAsAnsweringInANetworkThatVotes(t *testing.T) {
	const term = 10 * time.Second
	for _, c := range []struct {
		standby bool
		expiry  time.Duration
		votes   bool
	}{{false, term, true}, {false, 0, false}, {true, term, false}, {true, 0, false}} {
		l := newLine(t, 30, none)
		l.SetNetworkVotes(true)
		l.run(time.Second)
		until := c.expiry
		if until > 0 {
			until += l.now
		}
		l.SetStandby(c.standby, until)
		during := l.Standing()
		if l.run(term); during.Standby == c.votes || during.Answering != c.votes || !l.Standing().Standby {
			t.Errorf("%+v: it stands %+v, and then %+v", c, during, l.Standing())
		}
	}
}

func TestANodeThatLeavesStandbyAnnouncesItselfAsANewOneDoes(t *testing.T) {
	l := newLine(t, 30, none)
	l.SetStandby(true, 0)
	if l.run(2 * newsTime); l.isNew() {
		t.Error("it is still new on standby")
	}
	l.SetStandby(false, 0)
	if l.run(newsTime / 2); !l.isNew() {
		t.Error("it does not ask for its places back")
	}
	if l.run(newsTime); l.isNew() {
		t.Error("it stays new")
	}
}
