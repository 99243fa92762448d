package view

import (
	"slices"
	"time"
)

// The standing slots give the least rate of draws, each seat following on the last. Every draw beyond that
// rate gets an extra slot, for one seat. So the rate can rise and fall at once, and the draws stay even.

// mostSlots leave each draw at the cap its notice, its tenure and a second choice.
const mostSlots = MostDraws * int((MaxAge+notice)/time.Second)

// extra is the state of those draws.
type extra struct {
	// rate is how many are made in a second, and owed how many are due.
	rate int
	owed float64
}

// drawExtra makes the extra draws that are due. When their rate rises, a whole tenure's rise is due at once.
func (v *View) drawExtra(seconds float64) {
	e, rate := &v.extra, v.DrawsPerSecond()-standingDraws
	e.owed += float64(max(rate-e.rate, 0)*tenureSeconds) + seconds*float64(rate)
	e.rate, e.owed = rate, min(e.owed, float64(rate*tenureSeconds))
	fastest := float64(MostDraws - standingDraws)
	if v.x.Repeating() {
		fastest = standingDraws // the link may be full, and the node must not cut itself off for its users' sake
	}
	draws := int(min(e.owed, min(seconds, stepLag.Seconds())*fastest))
	for i := standingSlots; draws > 0 && i < mostSlots; i++ {
		if i == len(v.slots) {
			v.addSlot(new(slot))
		}
		if v.isFree(i) {
			// With a whole notice, the gate has judged these draws before any is seated, however many they are.
			v.vacate(i, v.x.Now()+v.slowed(notice))
			draws, e.owed, v.tries = draws-1, e.owed-1, v.tries+triesPerDraw
			v.reseed(i)
		}
	}
}

// Busy reports whether so many draws are due that they should be made in short steps.
func (v *View) Busy() bool { return float64(v.extra.rate)+v.extra.owed > MostDraws/4 }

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
