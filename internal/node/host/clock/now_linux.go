package clock

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now follows CLOCK_BOOTTIME, nearly always without a system call.
//
// That clock differs from Go's monotonic one by the time spent in suspend, and a suspend adds the
// same time to the date. So while the date keeps step with Go's clock, CLOCK_BOOTTIME does too. To hide
// a suspend, the date would have to be set back by its length, to within precision, before the next call.
func Now() time.Duration {
	date := time.Now()
	if date == date.Round(0) { //nolint:staticcheck // it has no monotonic reading, as in testing/synctest
		if Virtual != nil {
			return Virtual()
		}
		return bootTime()
	}
	return boot.at(readingOf(date), bootTime, func() reading { return readingOf(time.Now()) })
}

// Now is behind by a few times precision at most.
const precision = 100 * time.Microsecond

var (
	start = time.Now()
	boot  follower
)

// reading is what Go's two clocks say at one moment. Only differences mean anything.
type reading struct{ monotonic, date time.Duration }

func readingOf(t time.Time) reading { return reading{t.Sub(start), time.Duration(t.UnixNano())} }

// since returns how long the machine has run since an earlier reading, and whether the date has moved by just as much.
func (r reading) since(earlier reading) (ran time.Duration, inStep bool) {
	ran = r.monotonic - earlier.monotonic
	return ran, (r.date - earlier.date - ran).Abs() < precision
}

// follower tells the time of an exact clock from readings.
type follower struct{ latest atomic.Pointer[anchor] }

// anchor has the exact time of just before a reading.
type anchor struct {
	reading
	exact time.Duration
}

func (f *follower) at(r reading, exact func() time.Duration, read func() reading) time.Duration {
	if a := f.latest.Load(); a != nil {
		if ran, inStep := r.since(a.reading); inStep {
			return a.exact + ran
		}
	}
	now, after := exact(), read()
	if ran, inStep := after.since(r); inStep && ran < precision {
		f.latest.Store(&anchor{after, now})
	}
	return now
}

func bootTime() time.Duration {
	var t unix.Timespec
	// The call neither blocks nor fails. unix.ClockGettime would tell the
	// scheduler about it, and so wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
