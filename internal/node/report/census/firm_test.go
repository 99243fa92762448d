package census

import (
	"testing"
	"time"
)

// Each report dates a loss afresh, and a later date can make a count that was just firm wait again.
func TestAFirmCountIsRightAndSeldomWaitsAgain(t *testing.T) {
	const runs, before, left = 300, 15, 10
	wentBack := 0
	for seed := range uint64(runs) {
		w := newIdeal(seed, nil, scattered(0, before))
		w.run(30*time.Second, nil)
		w.kill(before - left)
		w.halt()
		loss, wasFirm, again := w.now, false, false
		w.run(firmTime-time.Second, nil)
		w.run(40*time.Second, func() {
			r := w.report()
			switch {
			case !r.firm():
				again = again || wasFirm
			case r.LivePrefixes != left:
				t.Errorf("seed %d: a firm count of %d, %v after the loss", seed, r.LivePrefixes, w.now-loss)
			default:
				wasFirm = true
			}
		})
		if !wasFirm {
			t.Errorf("seed %d: no firm count within a minute", seed)
		}
		if again {
			wentBack++
		}
	}
	if t.Logf("%d of %d went back to waiting", wentBack, runs); wentBack > runs/50 {
		t.Error("that is over 2%")
	}
}
