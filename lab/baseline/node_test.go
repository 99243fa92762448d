package baseline_test

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/baseline"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/sim"
)

// Both samplers must serve verified peers at the full rate, or the comparison
// would measure their plumbing and not their views.
func TestSamplersServeUnderTheChecker(t *testing.T) {
	for _, c := range []struct {
		name      string
		start     func(core.Config, core.Instant) *baseline.Node
		low, high float64
	}{
		{"basalt", baseline.Basalt{Slots: 500, Ranking: baseline.ByPrefix}.New, 0.08, 0.13},
		{"frequency", baseline.NewFrequency, 0.8, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse([]byte("nodes = 150\nduration = \"70s\"\nstart_within = \"2s\"\n[attack]\nflood = 10\nplacement = \"even\""))
			if err != nil {
				t.Fatal(err)
			}
			p, err := plan.New(s, 0)
			if err != nil {
				t.Fatal(err)
			}
			world := check.FromPlan(p)
			sampler := func(config core.Config, now core.Instant) sim.Node { return c.start(config, now) }
			part, err := sim.Run(t.Context(), p, world, sim.Options{Sampler: sampler, Workers: 1})
			if err != nil {
				t.Fatal(err)
			}
			got, err := check.Summarize(world, part)
			if err != nil {
				t.Fatal(err)
			}
			if got.Samples < 150*10*80 || got.UnverifiedSamples > 0 || got.StaleSamples > 0 || got.MeanShare < c.low || got.MeanShare > c.high {
				t.Errorf("%d samples, %d unverified, %d stale, %.1f%% hostile; the oldest was %.4f s old\n%s",
					got.Samples, got.UnverifiedSamples, got.StaleSamples, 100*got.MeanShare, got.MaxHandshakeAgeSeconds, got.Verdicts[1].Lines())
			}
		})
	}
}
