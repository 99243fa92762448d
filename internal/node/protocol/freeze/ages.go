package freeze

import (
	"slices"
	"time"
)

// A proof may be older than the node's clock says, and three things are added to its age for that:
//
//   - A standing margin, for the longest freeze that peers' clocks can't show.
//   - What they have shown to be lost, as by a short freeze or a clock that is slewed.
//   - Each later step forward of the date, until witnesses have shown that no time was lost. The date may have
//     been wrong, or the machine may have stood still for as long. Meanwhile the node serves, unless the steps are too long.

const (
	// Unseen is the standing margin while most answers take under usualTrip, which has both ends' rests in it.
	// A slower link widens it by the rest of its round trip.
	Unseen    = 2250 * time.Millisecond
	usualTrip = 1500 * time.Millisecond
	// longestAdded is the most that steps add. The gate bears a stall of that length, and half of the seats outlast it.
	longestAdded = 8 * time.Second
	// No proof counts for longer than stepTime.
	stepTime = 30 * time.Second
)

type step struct{ at, gain time.Duration }

// Stepped takes a step forward of the date. Earlier answers say nothing of it, so another check follows.
func (w *Watch) Stepped(now, gain time.Duration) {
	w.steps = append(slices.DeleteFunc(w.steps, func(s step) bool { return s.at < now-stepTime }), step{now, gain})
	if w.suspect = true; w.gainSince(now-stepTime) > longestAdded {
		w.doubted, w.check = true, nil
		w.clear(now) // or else all proofs will be void
	}
}

// clear drops the steps up to a time. The margin covers what witnesses can't rule out.
func (w *Watch) clear(until time.Duration) {
	w.steps = slices.DeleteFunc(w.steps, func(s step) bool { return s.at <= until })
}

func (w *Watch) gainSince(since time.Duration) (gain time.Duration) {
	for _, s := range w.steps {
		if since <= s.at {
			gain += s.gain
		}
	}
	return gain
}

// standing returns what is added to the age of every proof.
func (w *Watch) standing() time.Duration {
	return Unseen + max(w.trip-usualTrip, 0) + time.Duration(w.behind)*tick
}

// Uncounted returns how much time since an instant the node's clock may have left out.
func (w *Watch) Uncounted(since time.Duration) time.Duration {
	return w.standing() + w.gainSince(since)
}

// Oldest returns the earliest instant from which no more than an age can have passed by now.
func (w *Watch) Oldest(now, age time.Duration) time.Duration {
	oldest := now - age + w.standing()
	for _, s := range slices.Backward(w.steps) {
		if oldest <= s.at {
			oldest = min(oldest+s.gain, s.at+1)
		}
	}
	return oldest
}
