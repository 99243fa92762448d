// Package freeze finds out from peers whether the node's machine has stood still.
//
// A virtual machine's clocks can stop while it is frozen. Every proof then seems younger than it is, and
// the node would return peers that are long gone. Peers' clocks have run on, and each Answer states one.
//
//	A check challenges 24 witnesses, which are the peers that the node drew before its oldest proof. It compares each one's
//	clock with what that same peer stated then. Unless most are in step with the node, all its proofs are void.
//
// So no date has to be right. A check begins when the host has seen a sign of a pause, or when
// over a third of the latest draws state clocks that are ahead of the witnesses' median.
//
// An attacker wants to stop a node by stating a clock that leaps. That begins a check at most, and the node serves
// through such a one. To fail it, or to hide a freeze, attackers must be half of the witnesses, who are fair draws.
package freeze

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// Slack is how far a clock may gain on the node's and be in step. A peer may read a challenge 750 ms late.
	Slack = 1500 * time.Millisecond
	slack = int32(Slack * wire.ClockTicks / time.Second)

	// The median of under leastWitnesses is too often an attacker's to go by, and under leastAhead draws may be a few wrong dates.
	leastWitnesses, leastAhead = 12, 6
	// Where dates are scattered, many draws are always ahead. They begin a check only restTime after the last.
	restTime = 2 * time.Second
)

// Watch keeps a node's witnesses, and checks them.
type Watch struct {
	x      *exchange.Exchange
	frozen func()
	draws  draws
	// median is the witnesses' lead, if it is known. It is then found again once a second.
	median   int32
	known    bool
	medianAt time.Duration
	// check is the one in progress, if any. Draws can begin none before rested.
	check  *check
	rested time.Duration
	// suspect is set from the host's sign of a pause until the check for that begins.
	suspect bool
	// filled is set once the memory has been.
	filled bool
}

type check struct {
	// doubted is set if the host has asked for it.
	doubted bool
	// Of all the witnesses, so many have yet to answer, are in step, and have stayed silent.
	all, open, inStep, silent int
}

// New returns a watch that calls frozen when the node's proofs are void.
func New(x *exchange.Exchange, frozen func()) *Watch {
	return &Watch{x: x, frozen: frozen, draws: newDraws(0), rested: x.Now(), medianAt: x.Now()}
}

// Drawn hears of each draw's winner.
func (w *Watch) Drawn(r *exchange.Reply) {
	sent := r.Peer.Challenged
	w.draws.add(sent, witness{r.Host, w.lead(r, sent), w.lead(r, sent+r.Took), r.Facts.Clock != 0}, w.x.Random)
}

// lead returns how many ticks a peer's clock is ahead, if it was read at a time. That lies between the challenge and the answer.
func (w *Watch) lead(r *exchange.Reply, at time.Duration) int32 {
	return int32(r.Facts.Clock - w.x.Clock(at))
}

// Advance begins a check if a sign or the latest draws call for one. Filled says that the memory holds most of the network.
// A newcomer meets attackers first, so the witnesses from before that are dropped.
func (w *Watch) Advance(filled bool) {
	now := w.x.Now()
	if filled && !w.filled {
		w.filled, w.draws, w.known = true, newDraws(now), false
	}
	if now >= w.medianAt+time.Second || !w.known {
		w.medianAt = now
		w.findMedian()
	}
	all, ahead := w.draws.latest(now, w.median+slack)
	if w.suspect || w.known && ahead >= leastAhead && ahead > all/3 && w.check == nil && now >= w.rested {
		w.begin()
	}
}

// findMedian counts a witness that states no clock as the furthest ahead. So where most state none, the few who do can begin no check.
func (w *Watch) findMedian() {
	all, leads := w.draws.witnesses(w.x.Now(), make([]witness, 0, mostWitnesses)), make([]int32, 0, mostWitnesses)
	for _, kept := range all {
		if kept.stated {
			leads = append(leads, kept.lead)
		}
	}
	if w.known = len(all) >= leastWitnesses && len(leads) > len(all)/2; w.known {
		slices.Sort(leads)
		w.median = leads[(len(all)-1)/2]
	}
}

// Doubt has the next step begin a check, for a sign that the host has seen. Earlier answers say nothing of that, so it replaces any other.
func (w *Watch) Doubt() { w.suspect, w.check = true, nil }

// Doubting reports whether such a check has yet to end.
func (w *Watch) Doubting() bool { return w.suspect || w.check != nil && w.check.doubted }

// Checking reports whether any has.
func (w *Watch) Checking() bool { return w.suspect || w.check != nil }

func (w *Watch) begin() {
	all := w.draws.witnesses(w.x.Now(), nil)
	c := &check{doubted: w.suspect, all: len(all), open: len(all)}
	w.check, w.suspect = c, false
	w.judge()
	over := func() bool { return w.check != c }
	for _, kept := range all {
		w.x.Ask(exchange.Request{Kind: wire.Challenge, To: kept.host, Tries: exchange.Insist, Aside: true, Moot: over, Done: func(r *exchange.Reply) {
			if over() {
				return
			}
			if c.open--; r == nil {
				c.silent++
			} else if w.inStep(c, kept, r) {
				c.inStep++
			}
			w.judge()
		}})
	}
}

// judge ends the check once its outcome is sure. Unless the host has seen a sign, up to half
// of the witnesses may abstain by silence. Otherwise a sudden loss would add to the attackers' say.
func (w *Watch) judge() {
	c := w.check
	voters := c.all
	if !c.doubted {
		voters -= min(c.silent, c.all/2)
	}
	if cleared := c.inStep > voters/2; cleared || c.inStep+c.open <= voters/2 {
		w.end(!cleared)
	}
}

// inStep reports whether a witness clears the node. After a sign it must show that no time was lost. Otherwise it need
// only not show the opposite, so that neither a slow link nor a peer without a clock can stop the node.
func (w *Watch) inStep(c *check, kept witness, r *exchange.Reply) bool {
	if !kept.stated || r.Facts.Clock == 0 {
		return !c.doubted
	}
	read := r.Peer.Challenged
	if !c.doubted {
		read += r.Took
	}
	return w.lead(r, read)-kept.lead <= slack
}

func (w *Watch) end(frozen bool) {
	w.check, w.rested = nil, w.x.Now()+restTime
	if frozen {
		w.draws, w.known = newDraws(w.x.Now()), false
		w.frozen()
	}
}

// Covered returns from when on draws have a full set of witnesses before them. A freeze just after an earlier one could pass.
func (w *Watch) Covered() time.Duration { return w.draws.covered }
