package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Between any two readings the machine may be held up, be suspended, or have its date set.
func TestAQuickClockCountsEverySuspendAndNeverRunsBackwards(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var clocks reading
	var exact time.Duration
	pass := func() {
		span := time.Duration(random.Int64N(1 << random.IntN(46)))
		switch random.IntN(200) {
		case 0:
			exact, clocks.date = exact+span, clocks.date+span
		case 1:
			clocks.date += time.Duration(random.Int64N(1<<50) - 1<<49)
		default:
			span %= precision / 4
			fallthrough
		case 2:
			exact, clocks = exact+span, reading{clocks.monotonic + span, clocks.date + span}
		}
	}
	const readings = 1_000_000
	calls, last := 0, time.Duration(0)
	now := quick(func() time.Duration { calls++; pass(); return exact }, func() reading { pass(); return clocks })
	for range readings {
		before := exact
		got := now()
		if got < last || got < before-3*precision || got > exact {
			t.Fatalf("it says %v after %v, between %v and %v", got, last, before, exact)
		}
		last = got
	}
	if calls > readings/50 {
		t.Errorf("%d of %d readings took a system call", calls, readings)
	}
}

func TestAQuickClockAgreesWithNow(t *testing.T) {
	now := Quick()
	for range 1000 {
		if before, got, after := Now(), now(), Now(); got < before-3*precision || got > after {
			t.Fatalf("it says %v between %v and %v", got, before, after)
		}
	}
}
