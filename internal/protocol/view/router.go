package view

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// A voter's usual traffic can fill its router. The hearing of choke.go must be quick, and so misses most such cases.
// Here there is time: a voter at home that has fallen short calls the roll of some winners from before that, and
// compares them with its draws. A cut silences as many of each, and a full router only the draws.

const (
	// The winners of one standing slot in slotsPerName are enrolled. A roll has the oldest rollSize, and takes rollTime to call.
	slotsPerName, rollSize, rollTime = 5, 64, 8 * time.Second
	// Even a router that keeps a flow for 30 s has that of a polled seat for rollAge.
	rollAge = 45 * time.Second
	// A node that refuses draws slowly. So while the roll is present it is called again, for up to longestCalls.
	longestCalls = 45 * time.Second
	// Routers keep a flow for up to flowTime.
	flowTime = 3 * time.Minute
	// Only filling a router shows whether it is still small. So each time counts four times as long as the last, up to longestSmall.
	longestSmall = 24 * time.Hour
)

// router is what a voter knows of its router's table.
type router struct {
	// enrolled has the oldest first, and call is set while they are asked.
	enrolled []witness
	call     *hearing
	// calledFrom is when the calls in a row began. The draws since then are compared with the least share that was present in any,
	// since a cut may have healed before the last.
	calledFrom time.Duration
	present    float64
	// Until surgeEnds the router may hold the flows of a pressed node's draws, which are not its usual traffic.
	surgeEnds time.Duration
	// The router counts as too small until smallUntil, which is smallFor after it was last full.
	smallUntil, smallFor time.Duration
}

func (v *View) atEase() bool { return v.gate.Open() && !v.gate.Pressed() }

func (v *View) enrol(slot int, host prefix.Host) {
	r, now := &v.router, v.x.Now()
	if !isExtra(slot) && slot%slotsPerName == 0 && now >= r.surgeEnds && v.atEase() && !v.amongFew() && v.hooks.VotesAtHome != nil && v.hooks.VotesAtHome() {
		r.enrolled = append(r.enrolled, witness{host, now})
	}
}

func (v *View) watchRouter(elapsed float64) {
	r, now := &v.router, v.x.Now()
	for len(r.enrolled) > 0 && now-r.enrolled[0].at > rollAge {
		r.enrolled = r.enrolled[1:]
	}
	if v.gate.Pressed() {
		r.surgeEnds = now + flowTime
	}
	if r.call == nil && !v.atEase() && len(r.enrolled) >= rollSize {
		roll := r.enrolled[:rollSize]
		r.call = &hearing{collapse: v.gate.Before(now-roll[0].at, now-roll[rollSize-1].at), called: roll, began: now}
		r.enrolled, r.calledFrom, r.present = nil, now, 1
	}
	h := r.call
	if h == nil || !v.callWitnesses(h, rollTime, elapsed) {
		return
	}
	r.call = nil
	r.present = min(r.present, float64(h.present)/float64(h.asked))
	if h.stalled || r.present < leastPresent {
		return
	}
	if v.gate.FallenTo(h.collapse, reach.CollapsedShare*math.Pow(r.present, absentWeight), now-r.calledFrom) {
		r.smallFor = min(max(4*r.smallFor, routerTime), longestSmall)
		r.smallUntil = now + r.smallFor
	} else if now-r.calledFrom < longestCalls && !v.atEase() {
		r.call = &hearing{collapse: h.collapse, called: h.called, began: now}
	}
}

// RouterTooSmall reports whether the node's usual traffic has lately filled its router.
func (v *View) RouterTooSmall() bool { return v.x.Now() < v.router.smallUntil }
