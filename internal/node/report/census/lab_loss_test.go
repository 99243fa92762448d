package census_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/report/census"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// The network halts at haltAt, and the census is taken haltFor later.
const haltAt, haltFor = 2 * time.Minute, 200 * time.Second

// struck plans a fault that strikes a share of the prefixes at haltAt.
func struck(t *testing.T, nodes int, kind scenario.Kind, share float64, then time.Duration, tactics ...scenario.Tactic) *watch {
	t.Helper()
	s := scenario.Default()
	s.Nodes, s.Seed, s.Duration.Duration = nodes, *labSeed, haltAt+then
	s.Clients.RoundsPerSecond = 1
	s.Attack.Flood, s.Attack.Tactics = 1, tactics
	s.Faults = []scenario.Fault{{Kind: kind, Pick: scenario.Prefixes, Share: share, At: scenario.Duration{Duration: haltAt}}}
	p, err := plan.New(s, 0)
	if err != nil {
		t.Fatal(err)
	}
	return &watch{plan: p}
}

// halted runs real nodes, among attackers who name ghosts, through a fault that strikes 40%
// of the prefixes. It returns the censuses of those that ran throughout.
func halted(t *testing.T, nodes int, kind scenario.Kind) (reports []census.Named, live int) {
	t.Helper()
	w := struck(t, nodes, kind, 0.4, haltFor, scenario.Ghosts)
	p := w.plan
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

func TestACensusDoubtsItsCountWithinSecondsOfALoss(t *testing.T) {
	forSizes(t, []int{60}, func(t *testing.T, nodes int) {
		type spell struct{ readings, tooHigh, doubted int }
		var before, atOnce, soon spell
		w, next := struck(t, nodes, scenario.Kill, 0.3, 8*time.Second, scenario.Ghosts), map[*watched]time.Duration{}
		w.probe = func(n *watched) {
			var s *spell
			switch since := n.now - haltAt; {
			case n.started > 30*time.Second || since < -30*time.Second || n.now < next[n]:
				return
			case since < 0:
				s = &before
			case since < time.Second:
				s = &atOnce
			case since >= 4*time.Second:
				s = &soon
			default:
				return
			}
			next[n] = n.now + time.Second
			r := n.report()
			if s.readings++; r.LivePrefixes-r.LiveError > w.plan.LivePrefixes(n.now)+2 {
				s.tooHigh++
			}
			if r.WindowSeconds <= 6 {
				s.doubted++
			}
		}
		w.run(t)
		t.Logf("before the loss %+v, in its first second %+v, and from 4 to 8 s %+v", before, atOnce, soon)
		if soon.readings == 0 || soon.tooHigh > soon.readings/4 || before.doubted > before.readings/50 {
			t.Error("too many counts are too high, or are doubted without a loss")
		}
		knownbug.Shows(t, "counts-lag-a-loss", atOnce.tooHigh > 0, "%d of %d are too high in the first second", atOnce.tooHigh, atOnce.readings)
	})
}
