package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
)

// The standing slots give the least rate of draws, each seat following on the last. Every draw beyond that
// rate gets an extra slot, for one seat. So the rate can rise and fall at once, and the draws stay even.
//
// A node must not fill its link for its users' sake, and so cut itself off. So it keeps one number, the room: how many
// challenges a second the link seems to carry. Extra draws get what the other challenges and all repeats leave of that.
// The room is a sum over the answers, so a tenth of the peers can't keep it from growing, however they time theirs.

const (
	// mostSlots leave each draw at the cap its notice, its tenure and a second choice.
	mostSlots = MostDraws * int((MaxAge+notice)/time.Second)
	mostExtra = MostDraws - standingDraws

	// Every link that has carried a first view has usualRoom.
	usualRoom = float64(standingSlots * time.Second / fillTime)
	// An answer adds roomPerAnswer, or takes roomPerLate if it has needed a repeat. Room that goes unused is lost.
	roomPerAnswer, roomPerLate = 0.5, 1
	// Repeats take all the room of a link that is only slow. It still gets leastExtra draws a second, which serve one fast user.
	leastExtra = 14
	// A policer drops the end of a burst, so steps are kept short enough to make extraBurst draws each.
	// After a longStep, as from a rest or on a busy host, no more are made either.
	extraBurst = 16
	longStep   = 500 * time.Millisecond
)

// extra is the state of those draws.
type extra struct {
	// rate is how many are made in a second, least how many of them whatever the room, and owed how many are due.
	rate        int
	least, owed float64
	// earned is the room beyond the usual.
	earned float64
	// openUntil is when the latest has had its time.
	openUntil time.Duration
	// waited is the seconds since they were last made, and challenges how many the node had sent by then.
	waited     float64
	challenges uint64
}

func (e *extra) room() float64 { return usualRoom + e.earned }

// due returns how many to make after so many seconds, in which so many other challenges were sent.
// When demand raises the rate, a whole tenure's rise is owed at once. Not so for need, which all nodes have together.
func (e *extra) due(rate, demanded int, seconds, others float64) int {
	e.owed += float64(max(min(rate, demanded)-e.rate, 0)*tenureSeconds) + seconds*float64(rate)
	e.rate, e.owed = rate, min(e.owed, float64(rate*tenureSeconds))
	left := seconds*e.room() - others
	draws := int(min(e.owed, seconds*mostExtra, max(left, seconds*e.least)))
	if seconds > longStep.Seconds() {
		draws = min(draws, extraBurst)
	}
	e.earned = max(e.earned-max(left-float64(draws), 0), 0)
	return draws
}

func (e *extra) noteAnswer(r *exchange.Reply) {
	if r.Late {
		e.earned = max(e.earned-roomPerLate, 0)
	} else {
		e.earned += roomPerAnswer
	}
}

func says(hook func() bool) bool { return hook != nil && hook() }

// crowded reports whether extra draws may just have filled a voter's link.
func (v *View) crowded() bool { return v.x.Now() < v.extra.openUntil && says(v.hooks.VotesLackRoom) }

// drawExtra makes the extra draws that are due.
func (v *View) drawExtra(seconds float64) {
	e := &v.extra
	// A flood makes steps so short that each one's draws would be rounded down to none. So such steps count together.
	if e.waited += seconds; e.waited < v.Pause(longStep/2).Seconds()/2 {
		return
	}
	seconds, e.waited = e.waited, 0
	rate := 0
	if v.gate.Open() {
		rate = v.DrawsPerSecond() - standingDraws
	}
	// A pressed node must refuse without its draws, so it has nothing to lose by filling its link.
	// And the repeats to a lost quarter's hosts would leave it no room.
	e.least = leastExtra + float64(v.need.draws)
	draws := e.due(rate, v.demanded()-standingDraws, seconds, float64(v.x.Counters.Challenges-e.challenges))
	// A queue makes votes late long before it makes answers so. But a flood of polls can cause one, and must not stop all extra draws.
	if says(v.hooks.VotesLackRoom) {
		draws, e.earned = 0, 0
	} else if says(v.hooks.LinkStrained) {
		draws, e.earned = min(draws, int(seconds*leastExtra)), 0
	}
	for i := standingSlots; draws > 0 && i < mostSlots; i++ {
		if i == len(v.slots) {
			v.addSlot(new(slot))
		}
		if v.isFree(i) {
			// With a whole notice, the gate has judged these draws before any is seated, however many they are.
			v.vacate(i, v.x.Now()+v.slowed(notice))
			v.slots[i].term = v.tenureOf(i)
			draws, e.owed, v.tries = draws-1, e.owed-v.worth(i), v.tries+triesPerDraw
			e.openUntil = v.slots[i].ends
			v.reseed(i)
		}
	}
	e.challenges = v.x.Counters.Challenges
}

// Pause returns the longest step, up to a rest, at which the extra draws come in small bursts.
func (v *View) Pause(rest time.Duration) time.Duration {
	e := &v.extra
	wanted := float64(e.rate) + e.owed
	if wanted*rest.Seconds() <= extraBurst {
		return rest
	}
	// With little room too, since a rest would gather the repeats into one burst.
	return min(time.Duration(extraBurst*float64(time.Second)/max(min(wanted, max(e.room(), e.least), mostExtra), 1)), longStep)
}

func isExtra(slot int) bool { return slot >= standingSlots }

func (v *View) isFree(i int) bool { return v.until[i] == vacant && v.slots[i].search == nil }

func (v *View) addSlot(s *slot) {
	v.slots, v.alarms, v.until, v.numbers = append(v.slots, s), append(v.alarms, never), append(v.until, vacant), append(v.numbers, 0)
	v.since = append(v.since, never)
}

// dropFreeSlots shrinks the view after its demand. Draws take the first free slot, so the last ones fall free.
func (v *View) dropFreeSlots() {
	n := len(v.slots)
	for n > standingSlots && v.isFree(n-1) {
		n--
	}
	clear(v.slots[n:])
	v.slots, v.alarms, v.until, v.numbers = shorten(v.slots, n), shorten(v.alarms, n), shorten(v.until, n), shorten(v.numbers, n)
	v.since = shorten(v.since, n)
}

// shorten returns the first n of a list, and gives back its memory if much of that is unused.
func shorten[T any](list []T, n int) []T {
	if cap(list) > n+n/2 && n < len(list) {
		return slices.Clone(list[:n])
	}
	return list[:n]
}
