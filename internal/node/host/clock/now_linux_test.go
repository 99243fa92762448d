package clock

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"
)

// /proc/uptime counts time suspended, to the hundredth of a second.
func TestNowIsUptime(t *testing.T) {
	before := Now()
	text, err := os.ReadFile("/proc/uptime")
	after := Now()
	var seconds float64
	if _, scanErr := fmt.Sscan(string(text), &seconds); err != nil || scanErr != nil {
		t.Skip("no /proc/uptime")
	}
	if uptime := time.Duration(seconds * 1e9); uptime < before-20*time.Millisecond || uptime > after+time.Millisecond {
		t.Fatalf("uptime is %v, and the clock went from %v to %v", uptime, before, after)
	}
}

// A time namespace looks like a machine that has been suspended for a day: the
// boot clock is that far ahead of the monotonic one.
func TestClockCountsSuspend(t *testing.T) {
	suspended := func(args ...string) *exec.Cmd {
		return exec.Command("unshare", append([]string{"--map-root-user", "--time", "--boottime", "86400", "--fork"}, args...)...)
	}
	if out, err := suspended("true").CombinedOutput(); err != nil {
		t.Skipf("cannot make a time namespace: %v %s", err, out)
	}
	if out, err := suspended(os.Args[0], "-test.run=^TestNowIsUptime$").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// Between any two readings the machine may be held up, be suspended, or have its date set.
func TestNowCountsEverySuspendAndNeverRunsBackwards(t *testing.T) {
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
	var f follower
	read := func() reading { pass(); return clocks }
	for range readings {
		before := exact
		got := f.at(read(), func() time.Duration { calls++; pass(); return exact }, read)
		if got < last || got < before-3*precision || got > exact {
			t.Fatalf("it says %v after %v, between %v and %v", got, last, before, exact)
		}
		last = got
	}
	if calls > readings/50 {
		t.Errorf("%d of %d readings took a system call", calls, readings)
	}
}

func TestNowAgreesWithTheSystemInVirtualTimeToo(t *testing.T) {
	agrees := func(t *testing.T) {
		for range 1000 {
			if before, got, after := bootTime(), Now(), bootTime(); got < before-3*precision || got > after {
				t.Fatalf("it says %v between %v and %v", got, before, after)
			}
		}
	}
	agrees(t)
	synctest.Test(t, agrees)
	agrees(t)
}
