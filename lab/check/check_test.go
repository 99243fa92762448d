package check

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/check/internal/mix"
)

const (
	sec = time.Second
	// watched is how many nodes most tests play. The rest are only sampled.
	watched = 12
)

func printed(s *Summary) string {
	var b strings.Builder
	s.Print(&b)
	return b.String()
}

func failureKinds(s *Summary) (kinds []string) {
	for _, v := range s.Verdicts {
		for _, k := range v.Kinds {
			kinds = append(kinds, v.Promise+"/"+k.Kind)
		}
	}
	return kinds
}

func TestFairRunPasses(t *testing.T) {
	w := flatWorld(900, 340*sec)
	s := summarize(t, w, newIdeal(w).part(0, 1, 0))
	if !s.PromisesHeld || s.ExitStatus() != 0 {
		t.Fatal(printed(s))
	}
	e := s.Evenness
	for _, c := range []struct {
		name           string
		got, low, high float64
	}{
		{"mean share", s.MeanShare, 0.097, 0.103},
		{"worst window", s.WorstWindowShare, 0.105, 0.125},
		{"its samples a draw", 24_000 / float64(s.WorstWindow.Draws), 4.5, 6},
		{"rate", s.MinSamplesPerSecond, 80, 80},
		{"age", s.MaxHandshakeAgeSeconds, 7.9, 8.1},
		{"recovery", s.MaxRecoverySeconds, 10, 10},
		{"dead", s.DeadSampleShare, 0, 0},
		{"samples a draw", e.SamplesPerDraw, 4.5, 6},
		{"chi-square p", e.PValue, 0.001, 1},
		{"slow to fast", *e.SlowToFast, 0.98, 1.02},
		{"mean of due", e.Inside.Mean, 0.99, 1.01},
		{"half", e.Inside.Half, 1, 1},
		{"rounds with 2 against the binomial", s.Rounds[2].Share / s.Rounds[2].Binomial, 0.97, 1.03},
		{"latency", *s.Cost.LatencyP99, 1, 1.13},
	} {
		if c.got < c.low || c.got > c.high {
			t.Errorf("%s is %v, want %v to %v", c.name, c.got, c.low, c.high)
		}
	}
	var keys map[string]any
	if b, err := json.Marshal(s); err != nil || json.Unmarshal(b, &keys) != nil {
		t.Fatal(err)
	}
	for _, key := range strings.Fields(`nodes promises_held worst_window_share mean_share min_samples_per_second
		max_handshake_age_seconds starved_nodes max_recovery_seconds dead_sample_share flood_ratio`) {
		if keys[key] == nil {
			t.Errorf("the summary lacks %s", key)
		}
	}
}

func TestWorstWindowHasItsOwnDrawsAndReach(t *testing.T) {
	w := flatWorld(2, 900*sec)
	f := newFairness(w)
	for second := range 900 {
		if second/300 == 1 {
			f.add(second, 80, 11, 80)
			f.state(0.75)
		} else {
			f.add(second, 80, 8, 320)
			f.state(1)
		}
	}
	if got := f.finish(900, make([]Bin, w.bins()), true).Full; got.From != 300 || got.Draws != 24_000 || got.Reach != 0.75 {
		t.Errorf("the worst window is %+v", got)
	}
}

func TestEachBreachIsNamed(t *testing.T) {
	w := flatWorld(900, 340*sec)
	const culprit = 3
	self := peerAt(w.Nodes[culprit].Host)
	during := func(t time.Duration, from, to float64) bool { return t.Seconds() >= from && t.Seconds() < to }
	for _, c := range []struct {
		name, kind, text string
		tamper           func(t time.Duration, a *act)
	}{
		{"biased", "fairness/biased", "% hostile in", func(_ time.Duration, a *act) { a.hostileShare = 0.17 }},
		{"biased at first", "fairness/biased", "for so few samples", func(t time.Duration, a *act) {
			if t < 12*sec {
				a.hostileShare = 0.5
			}
		}},
		{"biased at last", "fairness/biased", "..340s", func(t time.Duration, a *act) {
			if t > 325*sec {
				a.hostileShare = 0.5
			}
		}},
		{"stale", "verified/stale", "stale samples", func(t time.Duration, a *act) { a.frozen = during(t, 100, 123) }},
		{"unverified", "verified/unverified", "unverified samples", func(t time.Duration, a *act) { a.silent = during(t, 12, 14) }},
		{"another key", "verified/unverified", "1 unverified", func(t time.Duration, a *act) {
			if t == 50*sec {
				a.edit = func(round []*core.Peer) { round[0] = new(*round[0]); round[0].Key[31]++ }
			}
		}},
		{"stalled", "steady/slow", "74.00 samples a second", func(t time.Duration, a *act) { a.skip = during(t, 100, 100.75) }},
		{"a little slow", "steady/slow", "79.", func(t time.Duration, a *act) { a.skip = t%(20*sec) == 0 }},
		{"hung", "steady/slow", " 0.00 samples", func(t time.Duration, a *act) { a.skip = t > 320*sec }},
		{"refusing", "steady/refused", "refused 1 rounds", func(t time.Duration, a *act) { a.refuse = a.refuse || t == 200*sec }},
		{"repeating", "steady/repeated", "repeated a prefix", func(t time.Duration, a *act) {
			if t == 50*sec {
				a.edit = func(round []*core.Peer) { round[0] = round[1] }
			}
		}},
		{"narrow", "steady/narrow", "fewer than 8", func(t time.Duration, a *act) {
			if t == 10*sec {
				a.edit = func(round []*core.Peer) { copy(round[7:], slices.Repeat(round[:1], 13)) }
			}
		}},
		{"self", "steady/self", "of itself", func(t time.Duration, a *act) {
			if t == 50*sec {
				a.edit = func(round []*core.Peer) { round[0] = &self }
			}
		}},
		{"slow to recover", "recovery/slow to recover", "only 61.0s after", func(t time.Duration, a *act) { a.refuse = t < 61*sec }},
		{"relapsing", "recovery/slow to recover", "only 70.0s", func(t time.Duration, a *act) { a.refuse = a.refuse || during(t, 50, 70) }},
		{"never serving", "recovery/slow to recover", "still did not serve", func(_ time.Duration, a *act) { a.refuse = true }},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := newIdeal(w)
			d.tamper = func(node int, t time.Duration, a *act) {
				if node == culprit {
					c.tamper(t, a)
				}
			}
			s := summarize(t, w, d.part(0, 1, watched))
			want := []string{c.kind}
			if c.name == "self" { // nor did it challenge itself
				want = []string{"verified/unverified", c.kind}
			}
			out := printed(s)
			if !slices.Equal(failureKinds(s), want) || s.ExitStatus() != 1 || s.PromisesHeld {
				t.Fatalf("found %v, want %v\n%s", failureKinds(s), want, out)
			}
			for _, text := range []string{c.text, ": " + self.Host.String() + " ", "replay: " + w.Command} {
				if !strings.Contains(out, text) {
					t.Errorf("no %q in\n%s", text, out)
				}
			}
		})
	}
}

func TestStarvation(t *testing.T) {
	const victim = 2
	for _, c := range []struct {
		name    string
		shunned Span
		node    func(*Node)
		starved int
	}{
		{"never sampled", Span{0, Forever}, func(*Node) {}, 1},
		{"in the middle", Span{100 * sec, 230 * sec}, func(*Node) {}, 1},
		{"at the end", Span{205 * sec, Forever}, func(*Node) {}, 1},
		{"not for long", Span{100 * sec, 190 * sec}, func(*Node) {}, 0},
		{"behind a NAT", Span{0, Forever}, func(n *Node) { n.Unreachable = true }, 0},
		{"while down", Span{100 * sec, 230 * sec}, func(n *Node) { n.Up = []Span{{0, 150 * sec}, {160 * sec, Forever}} }, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := flatWorld(900, 340*sec)
			c.node(&w.Nodes[victim])
			d := newIdeal(w)
			d.tamper = func(_ int, t time.Duration, a *act) {
				if c.shunned.holds(t) {
					a.shun = w.Nodes[victim].Host
				}
			}
			s := summarize(t, w, d.part(0, 1, 2*watched))
			named := strings.Contains(printed(s), "FAIL recovery: "+w.Nodes[victim].Host.String()+" starved")
			if s.StarvedNodes != c.starved || named != (c.starved > 0) || s.ExitStatus() != c.starved {
				t.Fatal(printed(s))
			}
		})
	}
}

func TestShortPauseOnlyStopsTheClock(t *testing.T) {
	for pause, starved := range map[time.Duration]int{5 * sec: 1, 40 * sec: 0} {
		w := flatWorld(2, 200*sec)
		j := New(w)
		j.Node(0).Up(0, FirstStart)
		j.Node(0).Pause(100 * sec)
		j.Node(0).Resume(100*sec + pause)
		if s := summarize(t, w, j.Part(0, w.Duration, HostInfo{})); s.StarvedNodes != starved {
			t.Errorf("pause of %v:\n%s", pause, printed(s))
		}
	}
}

func TestShortRunIsNotJudged(t *testing.T) {
	w := flatWorld(900, time.Minute)
	s := summarize(t, w, newIdeal(w).part(0, 1, watched))
	for i, want := range []Outcome{NotJudged, Held, Held, NotJudged} {
		if s.Verdicts[i].Outcome != want {
			t.Errorf("%s: want %s", s.Verdicts[i].Promise, want)
		}
	}
	if s.PromisesHeld || s.ExitStatus() != 0 || s.WorstWindow.Full || s.WorstWindowShare < 0.1 {
		t.Error(printed(s))
	}
}

func TestExhaustedViewMayRepeat(t *testing.T) {
	w := flatWorld(40, 20*sec)
	j := New(w)
	r := j.Node(0)
	r.Up(0, FirstStart)
	var view []*core.Peer
	for i := 2; i <= 18; i += 2 {
		view = append(view, new(peerAt(w.Nodes[i].Host)))
		r.Handshake(0, Handshake{Peer: w.Nodes[i].Host, Key: view[len(view)-1].Key})
	}
	for at := tick; at < w.Duration; at += tick {
		r.Round(at, slices.Repeat(view, 3)[:RoundSize], 0)
	}
	if s := summarize(t, w, j.Part(0, w.Duration, HostInfo{})); s.Verdicts[2].Outcome != Held {
		t.Fatal(printed(s))
	}
}

func TestSkewAndDepartedPeersShow(t *testing.T) {
	w := flatWorld(900, 340*sec)
	d := newIdeal(w)
	// The sampler never seats the second node of 50 prefixes, seats the slow
	// prefixes twice as often, and does not know that 9 nodes have left.
	for i := 100; i < 150; i++ {
		d.honest[i] = d.honest[i][:1]
	}
	d.honest = append(d.honest, d.honest[:20]...)
	for i := range 9 {
		w.Nodes[800+2*i].Up = []Span{{0, 5 * sec}}
	}
	s := summarize(t, w, d.part(0, 1, 100))
	e := s.Evenness
	if e.PValue > 1e-9 || math.Abs(*e.SlowToFast-2) > 0.15 || math.Abs(e.Inside.HalfAllowed-(1-50.0/891)) > 0.01 {
		t.Errorf("%+v, %+v, slow to fast %v", e, e.Inside, *e.SlowToFast)
	}
	if want := 0.9 * 9 / 940; math.Abs(s.DeadSampleShare-want) > want/10 {
		t.Errorf("dead share %v, want %v", s.DeadSampleShare, want)
	}
}

func TestNeighboursDueUnderEachWayOfSharing(t *testing.T) {
	w := flatWorld(2, time.Minute)
	w.Nodes = w.Nodes[:1]
	for i := range 30 { // in three other /24s
		fake := w.Nodes[0].Host
		fake.Lo += uint64((1+i%3)<<8 + i)
		w.Fakes = append(w.Fakes, fake)
	}
	for way, want := range map[sharing]float64{bySubnet: 1.0 / 4, byHost: 1.0 / 31, bothWays: 35.0 / 248} {
		if shares, live := newCensus(w, newDirectory(w)).shares(0, way); math.Abs(shares[0]-want) > 1e-9 || live != 1 {
			t.Errorf("way %d: share %v of %d prefixes, want %v of 1", way, shares[0], live, want)
		}
	}
}

func TestStarvedNodeIsListedWithItsDueEachWay(t *testing.T) {
	// 24 clients take 230,400 samples in 2 minutes, of about 450 prefixes.
	const prefixDue = 512.0
	for name, c := range map[string]struct {
		// The starved node shares its address with so many, and its prefix with so many other /24s.
		ports, subnets int
		owed           int
	}{
		"few in all":            {ports: 9, subnets: 2, owed: 1},
		"alone in its /24":      {ports: 1, subnets: 9, owed: 1},
		"too many for each way": {ports: 50, subnets: 50, owed: 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := flatWorld(800, 200*sec)
			starved := prefix.V4(50<<24|1, 1)
			add := func(h prefix.Host) { w.Nodes = append(w.Nodes, Node{Host: h, Up: []Span{{0, Forever}}}) }
			w.Nodes[0].Host = starved
			for i := 1; i < c.ports; i++ {
				add(prefix.V4(50<<24|1, uint16(1+i)))
			}
			for i := range c.subnets {
				add(prefix.V4(uint32(50<<24|(1+i)<<8|1), 1))
			}
			d := newIdeal(w)
			d.tamper = func(_ int, _ time.Duration, a *act) { a.shun = starved }
			s := summarize(t, w, d.part(0, 1, 24))
			if s.StarvedNodes != 1 || s.StarvedThoughOwed != c.owed || s.ExitStatus() != 1 {
				t.Fatalf("%d of the starved are owed:\n%s", s.StarvedThoughOwed, printed(s))
			}
			f := s.Verdicts[3].Failures[0]
			wantBySubnet, wantByHost := prefixDue/float64(c.ports*(1+c.subnets)), prefixDue/float64(c.ports+c.subnets)
			if math.Abs(*f.Due/wantBySubnet-1) > 0.05 || math.Abs(*f.EvenDue/wantByHost-1) > 0.05 {
				t.Errorf("want %.1f by /24 and %.1f evenly: %s", wantBySubnet, wantByHost, f.Text)
			}
		})
	}
}

func TestAllowanceShrinksToTheLimit(t *testing.T) {
	for seconds, want := range map[float64]float64{1: 0.82, 4: 0.44, 10: 0.31, 60: 0.19, 300: 0.151} {
		if got := Allowance(FairLimit, seconds*MinRate/samplesPerDraw); math.Abs(got-want) > 0.01 {
			t.Errorf("%vs: %.3f, want %.3f", seconds, got, want)
		}
	}
}

// BenchmarkSample feeds many nodes in turn, as the simulator does, so that each
// node's tables are out of the cache. Handshakes are included.
func BenchmarkSample(b *testing.B) {
	w := flatWorld(30000, time.Hour)
	j := New(w)
	const nodes = 4000
	// The peers themselves are in the cache, as they are after core.Sample.
	var peers [RoundSize]core.Peer
	seated := func(node, seating int) core.Peer {
		return peerAt(prefix.V4(uint32(20<<24|mix.Fold(uint64(node), uint64(seating))%15000<<16|1), 7946))
	}
	round := make([]*core.Peer, RoundSize)
	step := func(i int) {
		node, n := i%nodes, i/nodes
		r, t := j.Node(node), time.Duration(n)*tick
		for k := range 5 {
			p := seated(node, 5*n+k)
			r.Handshake(t, Handshake{Peer: p.Host, Key: p.Key, Sent: t})
		}
		for k := range round {
			peers[k] = seated(node, max(0, 5*n-8*k))
			round[k] = &peers[k]
		}
		r.Round(t, round, 0)
	}
	i := 0
	for ; i < 520*nodes; i++ {
		step(i)
	}
	for ; b.Loop(); i++ {
		step(i)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/RoundSize, "ns/sample")
	b.ReportMetric(float64(16*len(j.Node(0).verified.handshakes.entries)), "table-B/node")
}

func TestWindowWithAGapIsJudged(t *testing.T) {
	for gap, want := range map[Span]Outcome{{100 * sec, 160 * sec}: Held, {60 * sec, 300 * sec}: NotJudged} {
		w := flatWorld(900, 400*sec)
		w.Nodes[0].Up = []Span{{0, gap.From}, {gap.To, Forever}}
		if s := summarize(t, w, newIdeal(w).part(0, 1, 1)); s.Verdicts[0].Outcome != want || s.WorstWindow.Full {
			t.Errorf("down in %v:\n%s", gap, printed(s))
		}
	}
}
