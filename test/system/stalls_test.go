//go:build linux

package system

import (
	"testing"
	"time"
)

// stallsIn returns for how long the test's own process has stood still during a measurement. No daemon has a say in that.
func stallsIn(measure func()) time.Duration {
	const tick, leastStall = 10 * time.Millisecond, 100 * time.Millisecond
	sum := make(chan time.Duration)
	go func() {
		for stood, last := time.Duration(0), time.Now(); ; {
			time.Sleep(tick)
			gap := time.Since(last)
			if last = last.Add(gap); gap >= leastStall {
				stood += gap
			}
			select {
			case sum <- stood:
				return
			default:
			}
		}
	}()
	measure()
	return <-sum
}

// tooFewVotes ends a test that has missed its limit by a share of a span's votes. It fails, unless the machine's stalls
// explain that: their queries time out on any link, and as many may be lost in the bursts after them. An earlier failure stands.
func tooFewVotes(t *testing.T, short float64, span, stood time.Duration, complaint string) {
	t.Helper()
	const spare = 500 * time.Millisecond // the least that a limit leaves, which is 5% of 10 s
	if stood > spare && short*span.Seconds() <= 2*stood.Seconds() {
		t.Skipf("%s, but the machine stood still for %v; test/uplink has this case in virtual time", complaint, stood)
	}
	t.Fatal(complaint)
}
