package peersample

import (
	"cmp"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// A round that its reader will miss keeps its seats until it is due. With a long look-ahead those are so many that
// too few are left for the rounds that are seen, whose peers then come again too soon. No order of dealing helps,
// and nobody knows which rounds will be missed. So a stream whose reader keeps missing rounds has fewer under way.

const (
	// independentRate is the most samples a second of which rounds are independent.
	independentRate = 80
	// mostInVain is how many seats a view can spare for rounds that will be missed.
	mostInVain = 55
	// mostLeftOut is the largest share of intervals that go without a round.
	mostLeftOut = 0.5
	// missMemory is over how many rounds misses count. It is so long that a single stall costs no later round.
	missMemory = 64
)

// thinning says which intervals of a stream go without a round.
type thinning struct {
	// underWay is how many peers are dealt and not yet due, and rounds in how many rounds. It is zero if none need be left out.
	underWay, rounds float64
	// missed is the share of recent rounds that were, and owed how much of an interval is still to be left out.
	missed, owed float64
	// inRow counts the misses in a row up to the deal lastMissed.
	inRow      float64
	lastMissed uint64
	// withdrawn is the last deal before a refusal, which makes any reader drop rounds.
	deals, withdrawn uint64
}

func newThinning(request StreamRequest) thinning {
	interval := cmp.Or(request.Interval, DefaultInterval).Seconds()
	rounds := request.Ahead.Seconds() / interval
	underWay := rounds * float64(request.Count)
	if float64(request.Count) > independentRate*interval || underWay <= independentRate {
		return thinning{}
	}
	return thinning{underWay: underWay, rounds: rounds}
}

// dealt notes a round, and returns the number of its deal.
func (t *thinning) dealt() uint64 {
	t.missed -= t.missed / missMemory
	t.deals++
	return t.deals
}

func (t *thinning) refused() { t.withdrawn = t.deals }

// miss notes that a deal was in vain. A stall counts for no more rounds than are under way: after that the view has seats enough.
func (t *thinning) miss(deal uint64) {
	if deal != t.lastMissed+1 {
		t.inRow = 0
	}
	if t.inRow, t.lastMissed = t.inRow+1, deal; deal > t.withdrawn && t.inRow <= t.rounds {
		t.missed += 1.0 / missMemory
	}
}

// leavesOut reports whether the next interval goes without a round.
func (t *thinning) leavesOut() bool {
	if inVain := t.missed * t.underWay; inVain > mostInVain {
		t.owed += min(1-mostInVain/inVain, mostLeftOut)
	}
	if t.owed < 1 {
		return false
	}
	t.owed--
	return true
}

func (n *Node) serves() (serving bool) {
	n.driver.Do(func(c *core.Core, now core.Instant) { serving = c.Serving(now) })
	return serving
}
