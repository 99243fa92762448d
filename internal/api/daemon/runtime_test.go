package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func percent() int {
	now := debug.SetGCPercent(100)
	debug.SetGCPercent(now)
	return now
}

func TestTheCollectorIsLooseOnlyWhileANodeStarts(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(percent())
	for _, c := range []struct {
		gogc          string
		serves, waits time.Duration
		during, after int
	}{
		{"", time.Second, time.Second, startPercent, gcPercent},
		{"", time.Hour, longestStart, startPercent, gcPercent},
		{"70", time.Second, 0, 70, 70},
	} {
		t.Setenv("GOGC", c.gogc)
		debug.SetGCPercent(70)
		TuneRuntime()
		synctest.Test(t, func(t *testing.T) {
			began, during := time.Now(), percent()
			tightenAfterStart(t.Context(), func(ctx context.Context) error {
				select {
				case <-time.After(c.serves):
				case <-ctx.Done():
				}
				during = percent()
				return ctx.Err()
			})
			if waited := time.Since(began); during != c.during || percent() != c.after || waited != c.waits {
				t.Errorf("%+v: it has %d for %v, and then %d", c, during, waited, percent())
			}
		})
	}
}
