package learn

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// wantAThirdOnAFullHost compares the pulls of a node whose steps are a second late with those of a prompt one.
func wantAThirdOnAFullHost(t *testing.T, pulls func(late time.Duration) int) {
	t.Helper()
	if idle, full := pulls(0), pulls(time.Second); idle < 60 || full < idle/4 || full > idle/2 {
		t.Errorf("it pulls %d times on a full host, and %d on an idle one", full, idle)
	}
}

func TestALaunchIsReadSlowlyOnAFullHost(t *testing.T) {
	wantAThirdOnAFullHost(t, func(late time.Duration) int {
		r := newRig(t)
		r.flags, r.needs.Prefixes = wire.CatchingUp, 12_000
		r.amid(12_000, 0)
		r.x.SetLate(late)
		r.pass(2 * time.Second)
		return r.pullsIn(4 * time.Second)
	})
}

func TestARenewalIsReadSlowlyOnAFullHost(t *testing.T) {
	wantAThirdOnAFullHost(t, func(late time.Duration) (pulls int) {
		r := newRig(t)
		for _, h := range hosts(0, 12_000, 0) {
			r.vouch(h)
		}
		r.needs.Met, r.needs.Serving = true, true
		r.renewal.uncovered, r.renewal.found = leastUncovered, r.now
		r.x.SetLate(late)
		r.pass(listsLag + 2*time.Second)
		for end := r.now + 10*time.Second; r.now < end; r.pass(step) {
			before := r.renewal.owed
			for i := range 5 {
				r.Drawn(exchange.Contact{Host: host(i, 0)})
			}
			pulls += before - r.renewal.owed
		}
		return pulls
	})
}
