package testbed

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/machine"
)

// Linux shares a core by weight, and each step of nice divides that by 1.25. Every node is taken to be ready
// to run at once, and a called one to take all that it needs in a burst, which is under half of calledNeed.
// The figures are those measured in journal/bugs/closed/k17-slow-callers.md and journal/bursts.md.
func TestPrioritiesLeaveCallsAndTheHostTheirTurns(t *testing.T) {
	const (
		otherWork, backlog, tooLate = 4, 3 * time.Millisecond, 500 * time.Millisecond
		leastForTheHost, calledNeed = 0.25, 0.02
	)
	weight := func(nice int32) float64 { return math.Pow(1.25, -float64(nice)) }
	for _, nodes := range []int{33, 50, 75} {
		p := planOf(fmt.Sprintf("nodes = %d", nodes), 1)
		h := &host{
			Config: Config{Scenario: p.Scenario, Gather: maxGather}, plan: p, placement: must(placeNodes(p, Loopback(1))),
			taps: make([]tap, nodes), workspace: &machine.Workspace{},
		}
		lab, called, callers := 1+weight(attackerNice), math.Inf(1), 0.0
		for _, l := range h.lineages() {
			w := weight(l.specFor(l.steps).Node.nice(75))
			if lab += w; h.calls(&p.Nodes[l.steps[0].node]) {
				called, callers = min(called, w), callers+1
			}
		}
		if wait := time.Duration(float64(backlog) * (lab + otherWork) / called); wait == 0 || wait > tooLate {
			t.Errorf("among %d nodes, a call beside %d busy processes waits for %v", nodes, otherWork, wait)
		}
		if share := (1 - callers*calledNeed) / (lab - callers*called); share < leastForTheHost {
			t.Errorf("%d nodes leave the host process %.0f%% of a full core", nodes, 100*share)
		}
	}
}
