package uplink

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessellate/peersample/test/harness"
)

// The meter goes by a few random pings, so one run of some cases is too noisy to judge. Those are
// run several times, each with other randomness. The limit is then on the mean, and a second on the worst run.

// limits are the most that the mean of some runs and the worst of them may be.
type limits struct {
	runs        int
	mean, worst float64
}

// wantAtMost measures something in several runs among so many puppets. It is for a test that starts no other.
func wantAtMost(t *testing.T, what string, most limits, puppets int, measure func(*harness.Puppets) float64) {
	t.Parallel()
	results := make([]float64, most.runs)
	t.Cleanup(func() {
		mean := 0.0
		for _, result := range results {
			mean += result / float64(most.runs)
		}
		if t.Logf("%.1f %s on average, of %.1f", mean, what, results); mean > most.mean || slices.Max(results) > most.worst {
			t.Errorf("want at most %v on average and %v at worst, on seed %d", most.mean, most.worst, *harness.PuppetSeed)
		}
	})
	for run := range results {
		t.Run(fmt.Sprint("run ", run), func(t *testing.T) {
			harness.AmongPuppets(t, puppets, func(_ *testing.T, p *harness.Puppets) {
				p.Locked(func() { p.Random = rand.New(rand.NewPCG(p.Random.Uint64(), uint64(run))) })
				results[run] = measure(p)
			})
		})
	}
}
