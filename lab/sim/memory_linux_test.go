package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check"
)

func TestARunThatOutgrowsItsMemoryEndsAndSaysSo(t *testing.T) {
	p := builtin(t, "flood", 20, 2*time.Second)
	for limit, want := range map[int64]string{1 << 20: "of 2s: the run outgrew its 0.0 GiB of memory", 1 << 40: "", 0: ""} {
		ctx, stop := Watch(t.Context(), limit)
		// The run is so short that it has to wait for the watch.
		wait := 2 * lookEvery
		if want != "" {
			wait = time.Minute
		}
		_, err := Run(ctx, p, check.FromPlan(p), Options{Progress: func(time.Duration) {
			select {
			case <-ctx.Done():
			case <-time.After(wait):
			}
		}})
		if stop(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("with a limit of %d: %v", limit, err)
		}
	}
}
