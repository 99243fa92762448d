package clock

import (
	"sync/atomic"
	"time"
)

// A quick clock is behind Now by a few times precision at most.
const precision = 100 * time.Microsecond

// Quick returns a function that tells the time of Now, nearly always without a system call.
// It is safe for concurrent use, but not for the virtual time of testing/synctest.
//
// Now differs from Go's monotonic clock by the time spent in suspend, and a suspend adds that
// same time to the date. So while the date keeps step with the monotonic clock, Now does too.
// To hide a suspend, the date would have to be set back by its length, to within precision, before the next call.
func Quick() func() time.Duration { return quick(Now, goClocks(time.Now())) }

// reading is what Go's two clocks say at one moment. Only differences mean anything.
type reading struct{ monotonic, date time.Duration }

func goClocks(start time.Time) func() reading {
	return func() reading {
		now := time.Now()
		return reading{now.Sub(start), time.Duration(now.UnixNano())}
	}
}

// since returns how long the machine has run since an earlier reading, and whether the date has moved by just as much.
func (r reading) since(earlier reading) (ran time.Duration, inStep bool) {
	ran = r.monotonic - earlier.monotonic
	return ran, (r.date - earlier.date - ran).Abs() < precision
}

func quick(exact func() time.Duration, read func() reading) func() time.Duration {
	// An anchor has the exact time of just before a reading.
	type anchor struct {
		reading
		exact time.Duration
	}
	var latest atomic.Pointer[anchor]
	return func() time.Duration {
		before := read()
		if a := latest.Load(); a != nil {
			if ran, inStep := before.since(a.reading); inStep {
				return a.exact + ran
			}
		}
		now, after := exact(), read()
		if ran, inStep := after.since(before); inStep && ran < precision {
			latest.Store(&anchor{after, now})
		}
		return now
	}
}
