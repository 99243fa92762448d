package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tessellate/peersample/lab/check"
)

// lossIsJudged keeps a run from passing because its loss is deeper than the judge asks for.
func lossIsJudged(t *testing.T, s *check.Summary) {
	if s.Borne == nil || s.Borne.Starts.Count == 0 || s.SentInLoss == nil {
		t.Errorf("the loss was hardly judged: %v", s.Borne)
	}
}

// keepsMargin demands 6.7 standard errors between the nodes' full windows and the limit, at all times.
func keepsMargin(t *testing.T, s *check.Summary) {
	if i := slices.IndexFunc(s.OverTime, func(m check.Moment) bool { return m.Margin != nil && *m.Margin < 6.7 }); i >= 0 {
		t.Errorf("the margin was %.1f at %.0f s", *s.OverTime[i].Margin, s.OverTime[i].Seconds)
	}
}

// The shares are of the honest prefixes, and leave just what the judge asks for: 24% lost.
func TestTheDeepestLossesThatMustBeBorne(t *testing.T) {
	skipUnlessAll(t)
	for _, c := range []struct {
		name  string
		nodes int
		share float64
	}{{"quarter-lost", gateNodes, 0.245}, {"quarter-lost", 4 * gateNodes, 0.266}, {"deep-loss", 4 * gateNodes, 0.266}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := builtin(t, c.name, c.nodes, 0).Scenario
			s.Name, s.Faults[0].Share = "", c.share
			wantOutcome(t, planOf(t, s), check.Held, startsHaveSlack, lossIsJudged, keepsMargin)
		})
	}
}
