// Package freeze finds out from peers whether the node's machine has stood still.
//
// A virtual machine's clocks can stop while it is frozen. Every proof then seems younger than it is, and
// the node would return peers that are long gone. Peers' clocks have run on, and each Answer states one.
//
//	A check challenges 24 witnesses, which are the peers that the node drew before its oldest proof. It compares each one's
//	clock with what that same peer stated then. What most of them have gained on the node is added
//	to the ages of its proofs (ages.go). If that has leapt by over 1.5 s, or is over 2.75 s, they are all void.
//
// So no date has to be right. A check begins when the date has been set forward, or when
// over a third of the latest draws state clocks that are ahead of the witnesses' median.
//
// An attacker wants to stop a node by stating a clock that leaps. That begins a check at most, and the node serves
// through such a one. To fail it, or to hide a freeze, attackers must be half of the witnesses, who are fair draws.
package freeze

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	tick = time.Second / wire.ClockTicks
	// slack is how far a clock may seem to gain on the node's and be in step. A peer may read a challenge 750 ms late.
	slack = int32(1500 * time.Millisecond / tick)
	// A sure gain of up to drift is left to the margin. One of over mostBehind is more than chrony slews a clock by in a proof's life.
	drift, mostBehind = int32(500 * time.Millisecond / tick), int32(2750 * time.Millisecond / tick)

	// The median of under leastWitnesses is too often an attacker's to go by, and under leastAhead draws may be a few wrong dates.
	leastWitnesses, leastAhead = 12, 6
	// Where dates are scattered, many draws are always ahead. They begin a check only restTime after the last.
	restTime = 2 * time.Second
	// While lost time is added to ages, it is measured again after recheckTime.
	recheckTime = 10 * time.Second
	// No draw waits for its answer for longer than slowestAnswer.
	slowestAnswer = 7 * time.Second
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
	// trip is how long most answers take, and behind how many ticks the node has surely lost since its witnesses were drawn.
	trip   time.Duration
	behind int32
	// late is the most that checks have found since lateSince.
	late      int32
	lateSince time.Duration
	// check is the one in progress, if any. Draws can begin none before rested.
	check  *check
	rested time.Duration
	// steps are the date's that count toward ages. Suspect is set from one until a check begins, and doubted if the node must wait for that.
	steps            []step
	suspect, doubted bool
	// filled is set once the memory has been.
	filled bool
}

type check struct {
	// doubted is set if the node waits for it.
	doubted bool
	// behind is the watch's as it began.
	behind int32
	// Of all the witnesses, so many have yet to answer, are surely in step, and have stayed silent.
	all, open, inStep, silent int
	// gains has the ticks that each of the others has surely gained on the node, in rising order.
	gains []int32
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
		w.medianAt, w.trip = now, w.draws.trip(now)
		w.findMedian()
	}
	if w.check == nil && (w.suspect || w.known && now >= w.rested && w.manyAhead(now) || w.behind > 0 && now >= w.rested+recheckTime) {
		w.begin()
	}
}

// manyAhead looks at the latest draws, and at those before them too: on a slow link the latest have no answers yet.
func (w *Watch) manyAhead(now time.Duration) bool {
	for ago := time.Duration(0); ago < slowestAnswer; ago += time.Duration(latestPeriods) * period {
		if all, ahead := w.draws.latest(now-ago, w.median+w.behind+drift); ahead >= leastAhead && ahead > all/3 {
			return true
		}
	}
	return false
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

// Doubting reports whether the node must wait for a check.
func (w *Watch) Doubting() bool { return w.doubted || w.check != nil && w.check.doubted }

// Checking reports whether any has yet to end.
func (w *Watch) Checking() bool { return w.suspect || w.check != nil }

func (w *Watch) begin() {
	all, began, stepped := w.draws.witnesses(w.x.Now(), nil), w.x.Now(), w.suspect
	c := &check{doubted: w.doubted, behind: w.behind, all: len(all), open: len(all)}
	w.check, w.suspect, w.doubted = c, false, false
	w.judge()
	moot := func() bool { return w.check != c && (!stepped || c.inStep > c.all/2) }
	for _, kept := range all {
		w.x.Ask(exchange.Request{Kind: wire.Challenge, To: kept.host, Tries: exchange.Insist, Aside: true, Moot: moot, Done: func(r *exchange.Reply) {
			if w.count(c, kept, r); c.inStep > c.all/2 {
				w.clear(began)
			}
			if w.check == c {
				w.judge()
			}
		}})
	}
}

// count takes a witness's answer, or nil. One that is slow or states no clock is neither surely in step nor surely ahead.
func (w *Watch) count(c *check, kept witness, r *exchange.Reply) {
	if c.open--; r == nil {
		c.silent++
		return
	}
	var gain int32
	if kept.stated && r.Facts.Clock != 0 {
		gain = w.lead(r, r.Peer.Challenged+r.Took) - kept.lead
		if w.lead(r, r.Peer.Challenged)-kept.lead <= w.behind+slack {
			c.inStep++
		}
	}
	place, _ := slices.BinarySearch(c.gains, gain)
	c.gains = slices.Insert(c.gains, place, gain)
}

// gain returns the voters' median, if so many of those who have yet to answer turn out to be the lowest. Up to half
// of the witnesses may abstain by silence, and any more count as the furthest ahead.
func (c *check) gain(low int) int32 {
	switch middle := (c.all-min(c.silent, c.all/2))/2 - low; {
	case middle < 0:
		return math.MinInt32
	case middle >= len(c.gains):
		return math.MaxInt32
	default:
		return c.gains[middle]
	}
}

// judge ends the check once its outcome is sure. After a long step most witnesses must show that no time was lost. Otherwise
// they need only not show the opposite. So no slow link, old release or sudden loss stops the node.
func (w *Watch) judge() {
	c := w.check
	switch least, most := c.gain(c.open), c.gain(0); {
	case c.doubted:
		if cleared := c.inStep > c.all/2; cleared || c.inStep+c.open <= c.all/2 {
			w.end(!cleared)
		}
	case least > min(c.behind+slack, mostBehind):
		w.end(true)
	case most <= drift || most-drift <= least:
		w.noteGain(most)
		w.end(false)
	case least > drift:
		w.noteGain(least) // the last answers may take seconds
	}
}

// noteGain keeps what a check has found for as long as any proof counts. A later one may miss it, since many of its witnesses state no clock or are slow.
func (w *Watch) noteGain(gain int32) {
	if now := w.x.Now(); now >= w.lateSince+stepTime {
		w.behind, w.late, w.lateSince = w.late, 0, now
	}
	if gain > drift {
		w.behind, w.late = max(w.behind, gain), max(w.late, gain)
	}
}

func (w *Watch) end(frozen bool) {
	w.check, w.rested = nil, w.x.Now()+restTime
	if frozen {
		w.draws, w.known, w.steps, w.behind, w.late = newDraws(w.x.Now()), false, nil, 0, 0
		w.frozen()
	}
}

// Covered returns from when on draws have a full set of witnesses before them. A freeze just after an earlier one could pass.
func (w *Watch) Covered() time.Duration { return w.draws.covered }
