package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/plan"
)

var (
	fileNodes = flag.Int("file-nodes", gateNodes, "the size of the run of signed-file")
	fileSeed  = flag.Uint64("file-seed", 1, "its seed")
)

// A file must reach 99% of the nodes within mostWithin, and all within allWithin.
const mostWithin, allWithin = 30 * time.Second, time.Minute

// takings holds, for each node, when it first held each serial or a later one.
type takings []map[int]time.Duration

func (ts takings) note(node int, at time.Duration, serial int) {
	if ts[node] == nil {
		ts[node] = map[int]time.Duration{}
	}
	for ; serial > 1 && ts[node][serial] == 0; serial-- {
		ts[node][serial] = at
	}
}

// delays returns in order how long after a time each of the chosen nodes held a serial.
func (ts takings) delays(p *plan.Plan, serial int, since func(*plan.Node) (time.Duration, bool)) (delays []time.Duration) {
	for i := range p.Nodes {
		from, chosen := since(&p.Nodes[i])
		// A node that leaves in time is counted only if it has the file by then.
		switch at, took := ts[i][serial]; {
		case chosen && took:
			delays = append(delays, at-from)
		case chosen && runsThrough(&p.Nodes[i], from, from+allWithin):
			delays = append(delays, plan.Never)
		}
	}
	slices.Sort(delays)
	return delays
}

func runsThrough(n *plan.Node, from, to time.Duration) bool {
	return n.Running(from) && !slices.ContainsFunc(n.Events, func(e plan.Event) bool { return e.Kind == plan.Down && from < e.At && e.At <= to })
}

func wantPrompt(t *testing.T, what string, delays []time.Duration) {
	t.Helper()
	if len(delays) == 0 {
		t.Fatalf("%s: no node", what)
	}
	half, most, all := delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)-1]
	t.Logf("%s: half of %d nodes after %.1f s, 99%% after %.1f s, all after %.1f s", what, len(delays), half.Seconds(), most.Seconds(), all.Seconds())
	if most > mostWithin || all > allWithin {
		t.Errorf("the limits are %v and %v", mostWithin, allWithin)
	}
}

func TestASignedFileReachesEveryNode(t *testing.T) {
	skipIfQuick(t)
	s := builtin(t, "signed-file", *fileNodes, 0).Scenario
	s.Seed = *fileSeed
	p := planOf(t, s)
	files, err := p.Files(networkName)
	if err != nil {
		t.Fatal(err)
	}
	took := make(takings, len(p.Nodes))
	summary := simulate(t, p, Options{TookFile: took.note})

	for _, file := range files.Published {
		if p.Nodes[file.Node].NAT.Reachable() {
			t.Error("the file was given to a node that others can reach")
		}
		wantPrompt(t, "the file of "+file.At.String(), took.delays(p, file.Serial, func(n *plan.Node) (time.Duration, bool) { return file.At, n.Running(file.At) }))
	}
	last := files.Published[len(files.Published)-1]
	wantPrompt(t, "a return or a first start", took.delays(p, last.Serial, func(n *plan.Node) (time.Duration, bool) {
		i := slices.IndexFunc(n.Events, func(e plan.Event) bool { return e.Kind == plan.Up && e.At > last.At && e.At < p.Duration-allWithin })
		return n.Events[max(i, 0)].At, i >= 0
	}))

	// The judge gives a node 60 s to serve, from the moment of a publication or of its return.
	haltsOnce(t, summary)
	for _, v := range summary.Verdicts {
		t.Logf("%s %s: %s", v.Promise, v.Outcome, v.Detail)
		if v.Outcome == check.Broken || v.Outcome == check.Halted {
			t.Errorf("%v", v.Lines())
		}
	}
	for _, r := range summary.Recoveries {
		t.Logf("%s: half of %d serve after %.1f s, all after %.1f s", r.Cause, r.Serving.Count, r.Serving.P50, r.Serving.Max)
	}
	t.Logf("halts: %+v; flood: %.0f times the honest gossip", summary.Halts, summary.FloodRatio)
}
