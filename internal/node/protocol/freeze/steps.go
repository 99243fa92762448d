package freeze

import (
	"slices"
	"time"
)

// A date that is set forward may have been wrong, or the machine may have stood still for as long. So each step is added to the ages
// of the proofs from before it, until witnesses have shown that no time was lost. Meanwhile the node serves, unless the steps are too long.

const (
	// longestAdded is the most that is added. The gate bears a stall of that length, and two thirds of the seats outlast it.
	longestAdded = 8 * time.Second
	// Unseen is the longest freeze that witnesses may not show, unless their round trips are long or have just become shorter. So much of the steps stays added.
	Unseen = 2250 * time.Millisecond
	// No proof counts for longer than stepTime.
	stepTime = 30 * time.Second
)

type step struct{ at, gain time.Duration }

// Stepped takes a step forward of the date. Earlier answers say nothing of it, so another check follows.
func (w *Watch) Stepped(now, gain time.Duration) {
	w.steps = append(slices.DeleteFunc(w.steps, func(s step) bool { return s.gain == 0 || s.at < now-stepTime }), step{now, gain})
	if w.suspect = true; w.Uncounted(now-stepTime) > longestAdded {
		w.doubted, w.check = true, nil
		w.clear(now) // or else all proofs will be void
	}
}

// clear leaves of the steps up to a time only what witnesses can't rule out.
func (w *Watch) clear(until time.Duration) {
	left := Unseen
	for i, s := range slices.Backward(w.steps) {
		if s.at <= until {
			w.steps[i].gain, left = min(s.gain, left), max(left-s.gain, 0)
		}
	}
}

// Uncounted returns how much time since an instant the node's clock may have left out.
func (w *Watch) Uncounted(since time.Duration) (lost time.Duration) {
	for _, s := range w.steps {
		if since <= s.at {
			lost += s.gain
		}
	}
	return lost
}
