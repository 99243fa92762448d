package check

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/timing"
	"github.com/tessellate/peersample/lab/check/voting"
)

// This file feeds package timing from a merged run. No verdict rests on it.

// Watch gives the recorder the counters of the node's next process, and says whether its client reads a stream.
// The counters are read only when a stint begins, when it first serves, and at the end.
func (r *Recorder) Watch(counters func() timing.Spent, streams bool) {
	r.counters, r.streams = counters, streams
}

func (r *Recorder) spent() (s timing.Spent) {
	if r.counters != nil {
		s = r.counters()
	}
	s.Received = int64(r.traffic.PacketsIn)
	return s
}

// Lived adds the last reading of a process.
func (r *Recorder) Lived(last timing.Spent) { r.lived = r.lived.Plus(1, last) }

// Ran notes the CPU time that the node's process has used from the last call until t. Those seconds are steady if
// the node serves, and they lie outside faults and long after its latest start or heal. It does not move the node's clock.
func (r *Recorder) Ran(t, cpu time.Duration) {
	span, l := Span{r.lastRan, t}, &r.life
	r.lastRan = t
	settled := l.inStint && l.serving && span.From >= l.Stints[len(l.Stints)-1].From+measure.SteadyAge
	if settled && !slices.ContainsFunc(r.judge.world.Faults, span.meets) {
		r.steady.Time, r.steady.CPU = r.steady.Time+span.To-span.From, r.steady.CPU+cpu
	}
}

// addTime needs the summary's HostRows.
func (s *Summary) addTime(r *run) {
	var starts [startKinds][]timing.Start
	var all timing.Spent
	var steady []timing.Use
	for _, row := range r.rows {
		all, steady = all.Plus(1, row.Lived), append(steady, row.Steady)
		host, several := r.hostOf[row.Node]
		if several {
			host++
		}
		for _, stint := range row.Life.Stints {
			took := stint.Serving
			if took < 0 {
				if took = stint.To - stint.From; took <= stint.allowed() {
					continue // it was cut short, and was not late
				}
			}
			span := Span{stint.From, stint.From + took}
			starts[stint.Cause] = append(starts[stint.Cause], timing.Start{
				Node: r.name(row.Node), Host: host, At: span.From.Seconds(), Seconds: took.Seconds(),
				Late: took > stint.allowed(), Spent: stint.Spent, Handicaps: r.world.handicaps(row.Node, &stint, span),
			})
		}
	}
	t, sound := &s.Time, measure.SoundHosts(s.HostRows)
	for cause := range startKinds {
		if len(starts[cause]) > 0 {
			t.Phases = append(t.Phases, timing.PhaseOf(cause.phrase(), starts[cause]))
			t.AddLate(cause.phrase(), starts[cause], sound)
		}
	}
	if !s.Real {
		return
	}
	t.SetDaemons(all)
	t.SetSteady(steady)
	t.Cores = r.cores(time.Duration(all.CPU) * time.Millisecond)
	for i, when := range []string{"", ", in faults"} {
		calls := [...]measure.Latencies{r.totals.Latency, r.totals.FaultLatency}[i]
		for k, streamed := range r.totals.Streamed[i] {
			calls[k] -= streamed
		}
		t.AddRequests("calls of Sample"+when, &calls)
		t.AddRequests("lateness of streamed rounds"+when, &r.totals.Streamed[i])
	}
	for condition := range voting.Conditions {
		var polls measure.Latencies
		for _, p := range r.parts {
			for k := 0; p.Voting != nil && k < len(polls); k++ {
				polls[k] += p.Voting.Counts[condition].Polls[k]
			}
		}
		t.AddRequests("polls, "+condition.String(), &polls)
	}
}

// handicaps lists what the plan held against a node in a span that it took to serve.
func (w *World) handicaps(node int, stint *Stint, span Span) (found []string) {
	n := &w.Nodes[node]
	var live, near bool
	for _, seed := range n.Seeds {
		if s := &w.Nodes[seed]; anyHolds(s.Up, span.From) {
			live, near = true, near || !s.Slow
		}
	}
	needsSeeds := stint.Cause.ofProcess() && stint.Waited == 0 && stint.Cause != GoodDisk && stint.Cause != OldDisk && len(n.Seeds) > 0
	for _, h := range []struct {
		name string
		has  bool
	}{
		{"never served", stint.Serving < 0},
		{"in a fault", slices.ContainsFunc(w.Faults, span.meets)},
		{"poor link", n.Slow}, {"NAT", n.Unreachable}, {"singled out", n.Victim}, {"greedy", n.Greedy}, {"is a seed", n.Seed},
		{"seeds down", needsSeeds && !live}, {"seeds far", needsSeeds && live && !near},
	} {
		if h.has {
			found = append(found, h.name)
		}
	}
	return found
}

// cores divides the hosts' time, of which the daemons had so much.
func (r *run) cores(daemons time.Duration) *timing.Cores {
	var all, busy, stolen, attackers, harness float64
	counts := map[int]int{}
	for _, p := range r.parts {
		h := &p.Host
		seconds := float64(h.Cores) * (p.To - p.From).Seconds()
		all, busy, stolen = all+seconds, busy+h.CPUShare*seconds, stolen+h.Health.Steal*seconds
		attackers, harness, counts[h.Index] = attackers+h.AttackerCPU.Seconds(), harness+h.HarnessCPU.Seconds(), h.Cores
	}
	of := func(seconds float64) float64 { return measure.Ratio(max(0, seconds), all) }
	c := &timing.Cores{
		Daemons: of(daemons.Seconds()), Attackers: of(attackers), Command: of(harness - attackers), Stolen: of(stolen),
		Other: of(busy - stolen - harness - daemons.Seconds()), Idle: of(all - busy),
	}
	for _, n := range counts {
		c.Count += n
	}
	return c
}
