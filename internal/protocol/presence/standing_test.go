package presence

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// drawVoters notes so many draws, of which a share says that it votes. It reports whether the node was ever on standby.
func (l *line) drawVoters(draws int, share float64) (wasOnStandby bool) {
	random := rand.New(rand.NewPCG(1, 2))
	for range draws {
		var flags wire.Flags
		if random.Float64() < share {
			flags = wire.Votes | wire.Standby
		}
		l.NoteDraw(flags)
		wasOnStandby = wasOnStandby || l.AnswerFlags()&wire.Standby != 0
	}
	return wasOnStandby
}

func TestANodeThatCannotVoteIsOnStandbyWhileMostDrawsCan(t *testing.T) {
	l := newLine(t, 30, none)
	l.SetAnswering(l.now + newsTime)
	l.run(time.Second)
	if l.drawVoters(200, 0.7) || l.AnswerFlags() != wire.Votes {
		t.Error("a node that answers does not say just that")
	}
	l.run(newsTime)
	if l.AnswerFlags() != wire.Standby {
		t.Error("it is not on standby though its application is silent")
	}
	if l.drawVoters(200, 0); l.AnswerFlags() != 0 {
		t.Error("a reply that has expired counts in a network that does not vote")
	}
	l.SetOffered(false, 0)
	l.SetAnswering(l.now + time.Hour)
	if l.Offered() {
		t.Error("answering overrides the setting")
	}
}

func TestAttackersCannotPutANodeOnStandby(t *testing.T) {
	const drawsInADay = 20 * 24 * 3600
	l := newLine(t, 30, none)
	l.Advance(30, false)
	if l.drawVoters(1000, 1) {
		t.Error("they can while they may be most of the draws")
	}
	l.Advance(30, true)
	if l.drawVoters(drawsInADay, 0.15) {
		t.Error("they can with 15% of the draws")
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

func TestStandbyDoesNotFlapWhereJustOverHalfVote(t *testing.T) {
	l := newLine(t, 30, none)
	l.run(time.Second)
	l.drawVoters(500, 0.6)
	random := rand.New(rand.NewPCG(3, 4))
	for draw := range 100_000 {
		var flags wire.Flags
		if random.Float64() < 0.6 {
			flags = wire.Votes
		}
		if l.NoteDraw(flags); !l.Standing().Standby {
			t.Fatalf("it has left standby at draw %d", draw)
		}
	}
}

// Attackers in a tenth of the prefixes say that they vote.
func TestAttackersCannotTipANetworkInWhichAThirdVotes(t *testing.T) {
	for _, honest := range []float64{0.25, 0.3, 0.35} {
		l := newLine(t, 30, none)
		l.run(time.Second)
		if l.drawVoters(20*3600, 0.1+0.9*honest) {
			t.Errorf("they can where %v of the others vote", honest)
		}
	}
}

func TestAttackersCannotTipANetworkInWhichNearlyHalfVote(t *testing.T) {
	tips := func(share float64) bool {
		l := newLine(t, 30, none)
		l.run(time.Second)
		return l.drawVoters(20*300, share)
	}
	knownbug.Shows(t, "k7-tipped-standby", !tips(0.9*0.47) && tips(0.1+0.9*0.47), "whether attackers say that they vote decides")
}
