package clock

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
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
