package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// gateNodes gives about 100 honest prefixes and 11 hostile ones.
	gateNodes = 125
	// gateDuration leaves every first node a full 5-minute window.
	gateDuration = 7 * time.Minute
)

// quickScenarios is what is run under -short or the race detector: between them
// they have every kind of liar, restarts and a split.
var quickScenarios = []string{"demo", "tessellate"}

func TestEveryBuiltinScenarioKeepsItsPromises(t *testing.T) {
	t.Parallel()
	for _, name := range scenario.Builtins() {
		if (testing.Short() || raceDetector) && !slices.Contains(quickScenarios, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			full, err := scenario.Load(name, scenario.Overrides{})
			if err != nil {
				t.Fatal(err)
			}
			// A fault shrinks with its run, so a scenario keeps its length and a
			// long one has fewer nodes instead.
			nodes, duration := gateNodes, full.Duration.Duration
			if duration > 2*gateDuration || raceDetector {
				nodes /= 3
			}
			summary := simulate(t, builtin(t, name, nodes, duration), Options{})
			for _, v := range summary.Verdicts {
				if v.Outcome == check.Broken || v.Outcome != check.Held && duration >= gateDuration {
					t.Errorf("%s %s: %s\n%s", v.Promise, v.Outcome, v.Detail, strings.Join(v.Lines(), "\n"))
				}
			}
			if t.Failed() {
				t.Logf("replay: peersample-lab sim %s --nodes %d", name, nodes)
			}
		})
	}
}

// At 125 nodes nobody is busy enough to overflow under the usual flood.
func TestStarvedNodesServeThoughTheirSocketsOverflow(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	s, err := scenario.Parse([]byte(`nodes = 60
duration = "150s"
attack.flood = 3000
fault = [{kind = "cpu", cpu = 0.1, share = 0.1, spare_seeds = true, at = "60s"}]`))
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range simulate(t, planOf(t, s), Options{}).Verdicts {
		if v.Outcome == check.Broken {
			t.Errorf("%s: %s\n%s", v.Promise, v.Detail, strings.Join(v.Lines(), "\n"))
		}
	}
}
