package sim

import (
	"fmt"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/lab/check"
)

// The shares are of the honest prefixes, and leave just what the judge asks for.
func TestEachNodeBearsTheDeepestLossThatItMust(t *testing.T) {
	skipUnlessAll(t)
	for nodes, share := range map[int]float64{gateNodes: 0.23, 4 * gateNodes: 0.244} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			s := builtin(t, "quarter-lost", nodes, 0).Scenario
			s.Name, s.Faults[0].Share = "", share
			wantOutcome(t, planOf(t, s), check.Held, startsHaveSlack, func(t *testing.T, s *check.Summary) {
				if s.Borne == nil || s.Borne.Starts.Count == 0 {
					t.Errorf("the loss was hardly judged: %v", s.Borne)
				}
			})
		})
	}
}

// Among gateNodes a quarter halts the network.
func TestLossOfAQuarterIsMostlyServedThroughButStopsSomeNodes(t *testing.T) {
	skipUnlessAll(t)
	s := simulate(t, builtin(t, "quarter-lost", 4*gateNodes, 0), Options{})
	for _, v := range s.Verdicts {
		if v.Outcome != check.Held && (v.Outcome != check.NotJudged || v.Promise != "steady" && v.Promise != "recovery") {
			t.Errorf("%s %s: %s", v.Promise, v.Outcome, v.Detail)
		}
	}
	startsHaveSlack(t, s)
	servesMost(t, s)
	knownbug.Shows(t, "chance-stops-at-a-quarter", s.Interruptions > 0, "nodes stop %d times", s.Interruptions)
}

// servesMost demands 95% of the rounds from the first fault on.
func servesMost(t *testing.T, s *check.Summary) {
	var served, moments float64
	for _, m := range s.OverTime {
		if m.Served != nil && m.Seconds > s.Faults[0][0] {
			served, moments = served+*m.Served, moments+1
		}
	}
	if t.Logf("%.1f%% of the rounds are served", 100*served/moments); !(served >= 0.95*moments && moments > 0) {
		t.Error("that is too few")
	}
}
