package sim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/lab/baseline"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func planOf(t testing.TB, s *scenario.Scenario) *plan.Plan {
	t.Helper()
	p, err := plan.New(s, 0)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func builtin(t testing.TB, name string, nodes int, duration time.Duration) *plan.Plan {
	t.Helper()
	s, err := scenario.Load(name, scenario.Overrides{Nodes: nodes, Duration: duration})
	if err != nil {
		t.Fatal(err)
	}
	return planOf(t, s)
}

func simulate(t testing.TB, p *plan.Plan, o Options) *check.Summary {
	t.Helper()
	world := check.FromPlan(p)
	part, err := Run(t.Context(), p, world, o)
	if err != nil {
		t.Fatal(err)
	}
	summary, err := check.Summarize(world, part)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

// everyFault is short and lightly flooded, and takes every path of the simulator. At its churn a first view waits for 30 s.
const everyFault = `
nodes = 160
duration = "40s"
start_within = "2s"
churn = 0.5
population = {ipv6 = 0.2, forwarded = 0.1, cone = 0.05, symmetric = 0.05}
clients = {greedy = 0.05}
attack = {flood = 2.0, hostile_seeds = 1}
fault = [
	{kind = "kill", share = 0.1, at = "14s", for = "2s"},
	{kind = "pause", share = 0.1, at = "8s", for = "5s"},
	{kind = "cpu", share = 0.1, cpu = 0.01, at = "6s", for = "9s"},
	{kind = "move", share = 0.05, spare_seeds = true, at = "15s"},
	{kind = "join", count = 10, at = "12s"},
	{kind = "slow", share = 0.2, delay = "250ms", at = "5s", for = "5s"},
	{kind = "split", share = 0.1, at = "18s", for = "3s"},
]`

func TestResultDependsOnTheSeedAndNotOnTheWorkers(t *testing.T) {
	t.Parallel()
	run := func(seed uint64, o Options) (summary []byte, traces [sha256.Size]byte) {
		s, err := scenario.Parse([]byte(everyFault))
		if err != nil {
			t.Fatal(err)
		}
		s.Seed = seed
		result := simulate(t, planOf(t, s), o)
		if summary, err = json.Marshal(result); err != nil || result.Samples == 0 {
			t.Fatalf("%d samples, error %v", result.Samples, err)
		}
		return summary, digestTraces(t, o.TraceDir)
	}
	want, wantTraces := run(1, Options{Workers: 1, TraceDir: t.TempDir()})
	if got, traces := run(1, Options{Workers: 3, TraceDir: t.TempDir()}); !bytes.Equal(got, want) || traces != wantTraces {
		t.Error("a traced run differs between 1 and 3 workers")
	}
	if got, _ := run(1, Options{Workers: 4}); !bytes.Equal(got, want) {
		t.Error("a run differs between 1 and 4 workers")
	}
	if got, _ := run(2, Options{}); bytes.Equal(got, want) {
		t.Error("the seed changes nothing")
	}
}

func digestTraces(t *testing.T, dir string) (digest [sha256.Size]byte) {
	t.Helper()
	if dir == "" {
		return digest
	}
	files, err := filepath.Glob(filepath.Join(dir, "trace*.jsonl"))
	if err != nil || len(files) < ticksPerStep {
		t.Fatalf("%d trace files, error %v", len(files), err)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		digest = sha256.Sum256(append(text, digest[:]...))
	}
	return digest
}

func TestFrequencySamplerBreaksFairness(t *testing.T) {
	t.Parallel()
	frequency := func(config core.Config, now core.Instant) Node { return baseline.NewFrequency(config, now) }
	summary := simulate(t, builtin(t, "flood", 150, 90*time.Second), Options{Sampler: frequency})
	if fairness := summary.Verdicts[0]; fairness.Promise != "fairness" || fairness.Outcome != check.Broken || summary.MeanShare < 0.5 {
		t.Errorf("%.1f%% hostile, and the verdict is %+v", 100*summary.MeanShare, fairness)
	}
}

func TestCancelEndsTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p, last := builtin(t, "flood", 20, time.Hour), time.Duration(0)
	_, err := Run(ctx, p, check.FromPlan(p), Options{Progress: func(now time.Duration) { last = now; cancel() }})
	if !errors.Is(err, context.Canceled) || last != time.Second {
		t.Errorf("ran to %v, with error %v", last, err)
	}
}

func TestRunThatCannotFitIsRefused(t *testing.T) {
	err := Reserve(builtin(t, "flood", 10_000, time.Minute), 1<<30)
	if err == nil || !strings.Contains(err.Error(), "10000 nodes need about") {
		t.Errorf("got %v", err)
	}
	// Only its routers take this one past the limit.
	if err := Reserve(builtin(t, "wrong-address", 50_000, 6*time.Minute), 40<<30); err == nil {
		t.Error("a run with 25,000 routers is taken to fit in 40 GiB")
	}
	if err := Reserve(builtin(t, "nat", 50_000, 6*time.Minute), 55<<30); err == nil {
		t.Error("a run that peaks at 59 GiB is taken to fit in 55")
	}
	if err := Reserve(builtin(t, "quarter-lost", 50_000, 8*time.Minute), 74<<30); err == nil {
		t.Error("an outage whose nodes hold 74 GiB is taken to fit in that")
	}
}

// A split takes no node away, and each side's soundings are a run's peak.
func TestTheEstimateCountsASplit(t *testing.T) {
	const measured = 4273 << 20 // 3,000 nodes under the real map, with the collector at its tightest
	for share, fits := range map[float64]bool{0.02: true, 0.5: false} {
		s, err := scenario.Load("split", scenario.Overrides{Nodes: 3000})
		if err != nil {
			t.Fatal(err)
		}
		s.Population.Prefixes, s.Faults[0].Share = 2700, share
		if need := Footprint(planOf(t, s)); (need < measured*9/10) != fits {
			t.Errorf("a split of %v is put at %d MiB", share, need>>20)
		}
	}
}

// BenchmarkFlood is a cold start and a minute of steady state.
func BenchmarkFlood(b *testing.B) {
	p := builtin(b, "flood", 1000, 100*time.Second)
	for b.Loop() {
		simulate(b, p, Options{})
	}
}
