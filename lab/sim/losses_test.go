package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/lab/check"
)

func TestEachNodeOfASmallNetworkBearsALossOfOverAFifth(t *testing.T) {
	skipUnlessAll(t)
	s := builtin(t, "quarter-lost", gateNodes, 0).Scenario
	// That is 22% of all prefixes.
	s.Name, s.Faults[0].Share = "", 0.245
	wantOutcome(t, planOf(t, s), check.Held, func(t *testing.T, s *check.Summary) {
		if s.Borne == nil {
			t.Error("the loss was not judged")
		}
	})
}

// atTheEdge are the built-ins that take nodes to within a few prefixes of the least that they need, with their sizes.
// Among gateNodes, the rounding of the floor and a node's own prefix would use up the point between 75% and 74%.
var atTheEdge = map[string]int{"quarter-lost": 4 * gateNodes, "slow-rolling-restart": gateNodes, "near-the-floor": gateNodes}

func TestLossOfAQuarterIsBorneButCanStopSingleNodes(t *testing.T) {
	t.Parallel()
	for name, nodes := range atTheEdge {
		if !isChosen(name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := simulate(t, builtin(t, name, nodes, 0), Options{})
			short := wantHeldButForSingleNodes(t, s)
			for _, demand := range append(demands[name], startsHaveSlack) {
				demand(t, s)
			}
			if name == "quarter-lost" {
				knownbug.Shows(t, "chance-stops-at-a-quarter", short, "%v", s.Borne)
			}
		})
	}
}

// wantHeldButForSingleNodes reports whether some node was short or late in a loss, and allows no other breach.
func wantHeldButForSingleNodes(t *testing.T, s *check.Summary) (some bool) {
	for _, v := range s.Verdicts {
		others := slices.ContainsFunc(v.Kinds, func(k check.FailureKind) bool { return !strings.HasSuffix(k.Kind, " in a loss") })
		if v.Outcome == check.Broken && !others && !strings.Contains(v.Detail, "halted") {
			some = true
		} else if v.Outcome != check.Held {
			t.Errorf("%s %s: %s\n%s", v.Promise, v.Outcome, v.Detail, strings.Join(v.Lines(), "\n"))
		}
	}
	return some
}
