package view

import (
	"slices"
	"time"
)

// The standing slots give the least rate of draws, each seat following on the last. Every draw beyond that
// rate gets an extra slot, for one seat. So the rate can rise and fall at once, and the draws stay even.

const (
	// mostSlots leave each draw at the cap its notice, its tenure and a second choice.
	mostSlots = MostDraws * int((MaxAge+notice)/time.Second)
	mostExtra = MostDraws - standingDraws

	// A node must not fill its link for its users' sake, and so cut itself off. So each extra draw spends a credit. It earns
	// standingDraws of those a second, and creditPerAnswer for each prompt answer, and can save mostCredit.
	creditPerAnswer, mostCredit = 2, 30
	promptAnswer                = 1250 * time.Millisecond
	// Once the link has seemed full, their ceiling rises again by only ceilingRise each second.
	ceilingRise = 4
	// A full link shows only after a second, so the draws that make up for a rise speed up by hasteRise each second.
	hasteRise = 30
	// A policer drops the end of a burst, so steps are kept short enough to make extraBurst draws each.
	// After a longStep, as from a rest or on a busy host, no more are made either.
	extraBurst = 16
	longStep   = 500 * time.Millisecond
)

// extra is the state of those draws.
type extra struct {
	// rate is how many are made in a second, and owed how many are due.
	rate int
	owed float64
	// spent is the credit that has yet to be earned back, and lowered how far the ceiling is under mostExtra.
	spent, lowered float64
	// haste is how many a second are made beyond the rate, while a rise is owed.
	haste float64
	// openUntil is when the latest has had its time.
	openUntil time.Duration
	// challenges is how many the node had sent by the end of the last step.
	challenges uint64
}

// due returns how many to make after so many seconds. When the rate rises, a whole tenure's rise is owed at once.
// The step's other challenges go first: if they are repeats, the link has no room for more.
func (e *extra) due(rate int, seconds, others, ceiling float64) int {
	e.owed += float64(max(rate-e.rate, 0)*tenureSeconds) + seconds*float64(rate)
	e.rate, e.owed = rate, min(e.owed, float64(rate*tenureSeconds))
	e.spent, e.lowered = e.spent-seconds*standingDraws, max(e.lowered-seconds*ceilingRise, 0)
	e.lowered = max(e.lowered, mostExtra-ceiling)
	e.haste = min(e.haste+seconds*hasteRise, e.owed, mostExtra)
	draws := int(min(e.owed, 1+seconds*(float64(rate)+e.haste), max(mostCredit-e.spent-others, 0), seconds*(mostExtra-e.lowered)))
	if seconds > longStep.Seconds() {
		return min(draws, extraBurst)
	}
	return draws
}

// ceiling returns how many extra draws a second the link seems to have room for. Replies that take a repeat may only be slow.
func (v *View) ceiling() float64 {
	switch {
	case v.hooks.LinkStrained != nil && v.hooks.LinkStrained():
		return 0
	case v.x.Repeating():
		return standingDraws
	}
	return mostExtra
}

// crowded reports whether extra draws may just have filled a voter's link.
func (v *View) crowded() bool { return v.x.Now() < v.extra.openUntil && v.ceiling() == 0 }

// drawExtra makes the extra draws that are due.
func (v *View) drawExtra(seconds float64) {
	e := &v.extra
	draws := e.due(v.DrawsPerSecond()-standingDraws, seconds, float64(v.x.Counters.Challenges-e.challenges), v.ceiling())
	for i := standingSlots; draws > 0 && i < mostSlots; i++ {
		if i == len(v.slots) {
			v.addSlot(new(slot))
		}
		if v.isFree(i) {
			// With a whole notice, the gate has judged these draws before any is seated, however many they are.
			v.vacate(i, v.x.Now()+v.slowed(notice))
			draws, e.owed, e.spent, v.tries = draws-1, e.owed-1, e.spent+1, v.tries+triesPerDraw
			e.openUntil = v.slots[i].ends
			v.reseed(i)
		}
	}
	e.spent, e.challenges = max(e.spent, 0), v.x.Counters.Challenges
}

func (e *extra) noteAnswer(took time.Duration) {
	if took < promptAnswer {
		e.spent -= creditPerAnswer
	}
}

// stop is for a view that is to be drawn afresh. What is known of the link stays.
func (e *extra) stop() { e.rate, e.owed, e.spent = 0, 0, 0 }

// Pause returns the longest step, up to a rest, at which the extra draws come in small bursts.
func (v *View) Pause(rest time.Duration) time.Duration {
	e := &v.extra
	wanted := float64(e.rate) + e.owed
	if wanted*rest.Seconds() <= extraBurst {
		return rest
	}
	// Under a low ceiling too, since a rest would gather the repeats into one burst.
	return min(time.Duration(extraBurst*float64(time.Second)/max(min(wanted, mostExtra-e.lowered), 1)), longStep)
}

func (v *View) isFree(i int) bool { return v.until[i] == vacant && v.slots[i].search == nil }

func (v *View) addSlot(s *slot) {
	v.slots, v.alarms, v.until, v.numbers = append(v.slots, s), append(v.alarms, never), append(v.until, vacant), append(v.numbers, 0)
}

// dropFreeSlots shrinks the view after its demand. Draws take the first free slot, so the last ones fall free.
func (v *View) dropFreeSlots() {
	n := len(v.slots)
	for n > standingSlots && v.isFree(n-1) {
		n--
	}
	clear(v.slots[n:])
	v.slots, v.alarms, v.until, v.numbers = shorten(v.slots, n), shorten(v.alarms, n), shorten(v.until, n), shorten(v.numbers, n)
}

// shorten returns the first n of a list, and gives back its memory if much of that is unused.
func shorten[T any](list []T, n int) []T {
	if cap(list) > n+n/2 && n < len(list) {
		return slices.Clone(list[:n])
	}
	return list[:n]
}
