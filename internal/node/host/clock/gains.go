package clock

import (
	"sync"
	"time"
)

const (
	// The clocks may drift apart by slack, which is well within the room that a peer's 30 s leave.
	slack = 500 * time.Millisecond
	// longestGain outlasts every handshake. A longer step counts for no more, since the wall clock may just be wrong.
	longestGain = time.Minute
)

// Gains returns a function that sums the steps by which wall has run ahead of steady, since its first call.
// It is safe for concurrent use.
//
// A virtual machine's clocks can stand still while it is frozen, and its date is then set forward. That looks
// just like the correction of a slow clock. So a rise of the sum is a sign of a pause, and no measure of time.
func Gains(steady func() time.Duration, wall func() time.Time) func() time.Duration {
	var (
		mu   sync.Mutex
		zero time.Time
		sum  time.Duration
	)
	return func() time.Duration {
		now, date := steady(), wall()
		mu.Lock()
		defer mu.Unlock()
		if zero.IsZero() {
			zero = dateOfZero(steady, wall)
		} else if date.Add(-now).Sub(zero).Abs() > slack {
			// It may only have been held up between the two readings.
			if moved := dateOfZero(steady, wall); moved.Sub(zero).Abs() > slack {
				sum, zero = sum+min(max(moved.Sub(zero), 0), longestGain), moved
			}
		}
		return sum
	}
}

// dateOfZero returns when steady was zero, by wall. It tries again if the process was held up between its readings.
func dateOfZero(steady func() time.Duration, wall func() time.Time) (zero time.Time) {
	const tries = 3
	for range tries {
		before := steady()
		if zero = wall().Round(0).Add(-before); steady()-before < slack/10 {
			break
		}
	}
	return zero
}
