package census_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/report/census"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// The network halts at haltAt, and the census is taken haltFor later.
const haltAt, haltFor = 2 * time.Minute, 200 * time.Second

// halted runs real nodes, among attackers who name ghosts, through a fault that strikes 40%
// of the prefixes. It returns the censuses of those that ran throughout.
func halted(t *testing.T, nodes int, kind scenario.Kind) (reports []census.Named, live int) {
	t.Helper()
	s := scenario.Default()
	s.Nodes, s.Seed, s.Duration.Duration = nodes, *labSeed, haltAt+haltFor
	s.Clients.RoundsPerSecond = 1
	s.Attack.Flood, s.Attack.Tactics = 1, []scenario.Tactic{scenario.Ghosts}
	s.Faults = []scenario.Fault{{Kind: kind, Pick: scenario.Prefixes, Share: 0.4, At: scenario.Duration{Duration: haltAt}}}
	p, err := plan.New(s, 0)
	if err != nil {
		t.Fatal(err)
	}
	w := &watch{plan: p}
	w.run(t)
	for i, n := range w.nodes {
		if !n.ranThroughout() {
			continue
		}
		r := n.report()
		if r.Serving {
			t.Fatal("a node still serves")
		}
		r.Node = fmt.Sprint(i)
		reports = append(reports, census.Named{Name: r.Node, Report: r})
	}
	return reports, p.LivePrefixes(p.Duration)
}

func verdictOf(t *testing.T, reports []census.Named) census.Comparison {
	t.Helper()
	c, err := census.Compare(reports)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestHaltedNodesCountWhatIsLeftAndCallItALoss(t *testing.T) {
	forSizes(t, []int{80}, func(t *testing.T, nodes int) {
		reports, live := halted(t, nodes, scenario.Kill)
		covered, lowest, highest := 0, live, 0
		for _, r := range reports {
			// A node does not count itself, and churn may have just replaced another.
			if max(r.LivePrefixes-live, live-r.LivePrefixes) <= r.LiveError+2 {
				covered++
			}
			lowest, highest = min(lowest, r.LivePrefixes), max(highest, r.LivePrefixes)
		}
		t.Logf("%d are live; %d nodes count %d to %d, and %d cover the truth", live, len(reports), lowest, highest, covered)
		if covered < len(reports)*9/10 {
			t.Error("too few reports cover the truth")
		}
		for i := 3; i <= len(reports); i += 3 {
			if c := verdictOf(t, reports[i-3:i]); c.Verdict != census.Loss {
				t.Errorf("%+v", c)
			}
		}
	})
}

func TestHaltedNodesOnTwoSidesCallItASplit(t *testing.T) {
	forSizes(t, []int{80}, func(t *testing.T, nodes int) {
		reports, _ := halted(t, nodes, scenario.Split)
		if c := verdictOf(t, reports[:20]); c.Verdict != census.Split {
			t.Errorf("%+v", c)
		}
	})
}
