package clock

import (
	"sync"
	"time"
)

// CountingLeaps returns a clock that runs as steady does, and also leaps when wall leaps ahead.
//
// A virtual machine's own clocks can stand still while it is frozen. The only sign of that is that its wall clock
// is then set forward. That can't be told from the correction of a slow clock, so both count as a pause.
func CountingLeaps(steady func() time.Duration, wall func() time.Time) func() time.Duration {
	var (
		mu    sync.Mutex
		zero  = dateOfZero(steady, wall)
		added time.Duration
	)
	return func() time.Duration {
		now, date := steady(), wall()
		mu.Lock()
		defer mu.Unlock()
		if date.Add(-now).Sub(zero).Abs() > slack {
			moved := dateOfZero(steady, wall)
			added += min(max(moved.Sub(zero), 0), longestGain)
			zero, now = moved, steady()
		}
		return now + added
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
