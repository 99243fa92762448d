package check

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

// deal measures clients whose every sample is a fresh draw, or else the one of period rounds before.
func deal(prefixes, period int) measure.Comparison {
	totals := dealRounds(160, prefixes, 2, func(dealt [][]uint64) []uint64 {
		if n := len(dealt); period > 0 && n/period%4 > 0 {
			return dealt[n-period]
		}
		return nil
	})
	return totals.Independence().All
}

// dealRounds measures a quarter of the nodes. Each round starts with what repeat takes from the earlier ones.
func dealRounds(nodes, prefixes int, seed uint64, repeat func(dealt [][]uint64) []uint64) measure.RoundTotals {
	w := flatWorld(nodes, 2*time.Minute)
	var totals measure.RoundTotals
	for node := 0; node < len(w.Nodes); node += 4 {
		w.Nodes[node].Truth = slices.Repeat([]Truth{{Prefixes: int32(prefixes)}}, w.seconds())
		r, rng := newRounds(w, node), rand.New(rand.NewPCG(seed, uint64(node)))
		var dealt [][]uint64
		for t := time.Duration(0); t < w.Duration; t += tick {
			round := slices.Clone(repeat(dealt))
			for len(round) < RoundSize {
				if p := uint64(1<<56 + rng.IntN(prefixes)); !slices.Contains(round, p) {
					round = append(round, p)
				}
			}
			dealt = append(dealt, round)
			r.Add(t, round, prefixes, &totals)
		}
	}
	return totals
}

func TestIndependenceTellsRepeatedRoundsFromFreshOnes(t *testing.T) {
	// P(at least 15 of 20) to the 20th power, and a seventh more for the spread of the votes among 12,000.
	const streak = 7.4e-5
	fresh := deal(12000, 0)
	for _, f := range []measure.RoundFigures{fresh.Real, fresh.Ideal} {
		if math.Abs(f.MeanBreadth-1) > 0.001 || f.WorstBreadth < 0.95 || f.WorstBreadth > 0.985 || f.Echoes != 0 || math.Abs(f.Streak/streak-1) > 0.3 {
			t.Errorf("independent draws give %+v", f)
		}
	}
	if near := deal(12000, 8); near.Real.MeanBreadth > 0.6 || near.Real.WorstBreadth > 0.41 || math.Abs(near.Real.Echoes-0.75) > 0.01 || *near.StreakRatio < 30 {
		t.Errorf("rounds that return after 8 give %v", near)
	}
	if farthest := deal(12000, 100); math.Abs(farthest.Real.Echoes-300.0/480) > 0.001 {
		t.Errorf("rounds that return after 100 give %v", farthest)
	}
	if far := deal(12000, 30); math.Abs(far.Real.MeanBreadth-1) > 0.002 || math.Abs(far.Real.Echoes-0.75) > 0.01 || *far.StreakRatio > 2 {
		t.Errorf("rounds that return after 30 give %v", far)
	}
}

func TestStartsAreToldFromSteadyRunning(t *testing.T) {
	w := flatWorld(900, 200*sec)
	w.Nodes[0].Seed = true
	d, j := newIdeal(w), New(w)
	d.tamper = func(_ int, t time.Duration, a *act) {
		load := measure.Traffic{PacketsOut: 1, PacketsIn: 2, BytesOut: 100}
		switch {
		case t <= 5*sec:
			load = measure.Traffic{PacketsOut: 10, PacketsIn: 20, BytesOut: 1000}
		case t == 30*sec:
			load.FlowSum, load.FlowWindows, load.FlowMax = 900, 1, 900
		case t%(30*sec) == 0:
			load.FlowSum, load.FlowWindows, load.FlowMax = 300, 1, 300
		}
		if j.Node(0).AddTraffic(load); t < 20*sec {
			a.hostileShare = 1
		}
	}
	d.play(j, 0)
	s := summarize(t, w, j.Part(0, w.Duration, HostInfo{}))
	if c := s.Starts[0]; c.ToServe.Sent != 220 || c.Early.Received != 600 || c.Flows.Max != 900 || c.Share != 1 {
		t.Errorf("the start: %+v", c)
	}
	if c := s.Steady; c.Sent != 120 || c.Received != 240 || c.MaxFlows != 300 {
		t.Errorf("steady running: %+v", c)
	}
	if c := s.BusiestSeed; c.At != 0 || c.Sent != 40 || c.BytesSent != 4000 {
		t.Errorf("the seed: %+v", c)
	}
}

func TestEveryFailureIsListedWithItsTimeAndHost(t *testing.T) {
	w := flatWorld(900, 340*sec)
	d := newIdeal(w)
	d.tamper = func(node int, t time.Duration, a *act) {
		a.refuse = a.refuse || node%3 > 0 && t == time.Duration(100+node)*sec
	}
	var parts []*Part
	for host := range 3 {
		parts = append(parts, d.part(host, 3, 15))
		parts[host].Host.Real = true
	}
	s := summarize(t, w, parts...)
	failures := s.Verdicts[2].Failures
	if len(failures) != 10 || !strings.Contains(printed(s), "and 7 more (refused), all in 101s..114s, on 2 hosts; 5 on host 1; 5 on host 2") {
		t.Fatal(printed(s))
	}
	if last := failures[9]; last.Node != w.Nodes[14].Host.String() || last.From != 114 || *last.Host != 2 {
		t.Errorf("%+v", last)
	}
}

func TestANodeThatNoHostSawStarved(t *testing.T) {
	const shunned = 2
	w := flatWorld(900, 340*sec)
	d := newIdeal(w)
	d.tamper = func(_ int, _ time.Duration, a *act) { a.shun = w.Nodes[shunned].Host }
	s := summarize(t, w, d.part(0, 2, 2*watched), d.part(1, 2, 2*watched))
	if !s.StarvedExact || s.PromisesHeld || s.ExitStatus() != 1 {
		t.Fatal(printed(s))
	}
	// 24 clients take 230,400 samples in 2 minutes, of 500 prefixes, and it shares its own.
	if f := s.Verdicts[3].Failures; len(f) != 1 || f[0].Node != w.Nodes[shunned].Host.String() || math.Abs(*f[0].Due/230.4-1) > 0.05 || s.StarvedThoughDue != 1 {
		t.Error(printed(s))
	}
}

func TestNarrowRoundsAreToldApartByWhetherTheySaidSo(t *testing.T) {
	const prefixes, from, to = 12000, 100, 140
	for _, markedTo := range []int{from, to - 10, to} {
		var totals measure.RoundTotals
		r, dealt := measure.NewRounds(1, 0), uint64(0)
		for i := range 200 {
			if from <= i && i < to {
				dealt -= RoundSize
			}
			if from <= i && i < markedTo {
				r.Mark()
			}
			round := make([]uint64, RoundSize)
			for k := range round {
				round[k], dealt = dealt, dealt+1
			}
			r.Add(time.Duration(i)*tick, round, prefixes, &totals)
		}
		got := totals.Independence().All.Real
		want := map[int]float64{from: 0.05, to - 10: 0.55, to: 1}[markedTo]
		if got.WorstBreadth > 0.06 || math.Abs(got.WorstUnmarked-want) > 0.02 || got.Marked != float64(markedTo-from)/200 {
			t.Errorf("with %d rounds marked: %+v", markedTo-from, got)
		}
	}
}
