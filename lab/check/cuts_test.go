package check

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

func worldOf(t *testing.T, text string) (*World, *plan.Plan) {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s, 1)
	if err != nil {
		t.Fatal(err)
	}
	return FromPlan(p), p
}

func TestSlowCutsAddUp(t *testing.T) {
	w, p := worldOf(t, `churn = 0.0
fault = [{kind = "hide", count = 1, hidden = 0.1, more = 0.1, at = "100s", every = "1m", repeat = 4, for = "5m"}]`)
	victim := slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.Link.Faults != 0 })
	want := []Exposure{{Span: span(100, 160)}, {Span: span(160, 400), Cut: true, Deep: depths{span(280, 400)}}}
	if got := afterLaunch(w).Nodes[victim].Exposures; !slices.Equal(got, want) || len(w.Nodes[victim+1].Exposures) > 0 {
		t.Errorf("the victim has %+v, and another node %+v", got, w.Nodes[victim+1].Exposures)
	}
}

func TestNodesThatAreHiddenFromManyLoseThemToo(t *testing.T) {
	w, p := worldOf(t, `churn = 0.0
nodes = 100
fault = [{kind = "hide", pick = "prefixes", share = 0.3, hidden = 0.5, at = "100s", for = "1m"}]`)
	for i, n := range p.Nodes {
		want := p.Reach(n.Link).At(130 * sec)
		if got := int(w.Nodes[i].Truth[130].Prefixes); got != want {
			t.Fatalf("a node with the link %+v reaches %d prefixes, not %d", n.Link, want, got)
		}
	}
}

func TestLowerFloorEndsALastingLoss(t *testing.T) {
	w, _ := worldOf(t, `attack.prefix_share = 0.0
fault = [{kind = "kill", pick = "prefixes", share = 0.5, spare_seeds = true, at = "100s"}, {kind = "floor", floor = 0.5, at = "200s"}]`)
	n, loss := afterLaunch(w).Nodes[0], span(100, 200)
	if want := []Exposure{{Span: loss, Cut: true, Deep: depths{loss, loss}}}; !slices.Equal(n.Exposures, want) {
		t.Errorf("%+v", n.Exposures)
	}
	if during, after := n.Truth[150], n.Truth[250]; math.Abs(float64(during.High)-0.5) > 0.01 || after.Low < 0.99 {
		t.Errorf("the reach is %+v, and then %+v", during, after)
	}
}

func TestStaleFloorExcusesNoNewcomer(t *testing.T) {
	w, p := worldOf(t, `node.floor = 0.5
fault = [{kind = "split", share = 0.5, at = "200s", for = "100s"}]`)
	newcomer := slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.Start > 200*sec })
	old, young := afterLaunch(w).Nodes[0].Exposures[0], w.Nodes[newcomer].Exposures[0]
	if old.Deep[0] != span(200, 300) || young.Deep != old.Deep {
		t.Errorf("a founder has %+v, and a newcomer %+v", old, young)
	}
	if s := summarize(t, w, New(w).Part(0, w.Duration, HostInfo{})); !strings.Contains(printed(s), "the floor is stale") {
		t.Error(printed(s))
	}
}

func TestBandsForRefusing(t *testing.T) {
	for usual := 16; usual <= 20_000; usual++ {
		floor := reach.RightFloor(usual)
		if s := (stretch{reach: usual - usual/8, floor: floor, usual: usual}); s.short() {
			t.Fatalf("losing an eighth excuses refusing: %+v", s)
		}
		if s := (stretch{reach: usual * 69 / 100, floor: floor, usual: usual}); !s.under(deepCuts[0].reach) {
			t.Fatalf("a node may go on with 69%%: %+v", s)
		}
	}
	for _, c := range []struct {
		reach, floor int
		short, deep  bool
	}{
		{874, 800, false, false}, {873, 800, true, false}, {701, 800, true, false}, {699, 800, true, true},
		// Under a stale floor, the usual size decides.
		{874, 400, false, false}, {873, 400, true, false}, {701, 400, true, false}, {699, 400, true, true},
	} {
		if s := (stretch{reach: c.reach, floor: c.floor, usual: 1000}); s.short() != c.short || s.under(deepCuts[0].reach) != c.deep {
			t.Errorf("%+v: may refuse %v, must %v", s, s.short(), s.under(deepCuts[0].reach))
		}
	}
}

func TestACrowdThatHasStayedMakesItsLeavingACut(t *testing.T) {
	for stay, deep := range map[int]bool{100: false, 200: true} {
		w, _ := worldOf(t, fmt.Sprintf(`duration = "10m"
fault = [{kind = "join", pick = "prefixes", share = 1.0, at = "100s", for = "%ds"}, {kind = "floor", floor = 0.99, at = "400s"}]`, stay))
		want := Exposure{Span: Span{time.Duration(100+stay) * sec, 400 * sec}, Cut: true}
		if deep {
			want.Deep = depths{want.Span, want.Span}
		}
		if got := afterLaunch(w).Nodes[0].Exposures; !slices.Equal(got, []Exposure{want}) {
			t.Errorf("after a stay of %d s: %+v", stay, got)
		}
	}
}

func TestShortVisitExcusesNothing(t *testing.T) {
	w, _ := plannedWorld(t, "visit", scenario.Overrides{}, 1)
	if n := afterLaunch(w).Nodes[0]; len(n.Exposures) > 0 || n.Truth[170].Low < 0.99 || w.Outside {
		t.Errorf("%+v, %+v", n.Exposures, n.Truth[170])
	}
}

func TestLostDiskHasNoExcuse(t *testing.T) {
	w, p := plannedWorld(t, "lost-disk", scenario.Overrides{}, 1)
	lost := slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return len(n.Events) == 3 && n.Events[2].Disk == scenario.EmptyDisk })
	if got := afterLaunch(w).Nodes[lost].Exposures; len(got) > 0 {
		t.Errorf("%+v", got)
	}
}

func TestStartServesWithinAMinuteOfItsStartOrOfASlowLaunch(t *testing.T) {
	const slow = "recovery/slow to recover"
	late, p := worldOf(t, "nodes = 200\nchurn = 0.0\nstart_within = \"150s\"")
	if live := p.LivePrefixes; live(late.FloorMet) < late.Floor || live(late.FloorMet-1) >= late.Floor || late.FloorMet < Grace {
		t.Fatalf("the floor of %d is met at %v", late.Floor, late.FloorMet)
	}
	usual, _ := worldOf(t, "nodes = 200\nchurn = 0.0\nstart_within = \"30s\"")
	if usual.FloorMet < 10*sec {
		t.Fatalf("the floor is met at %v", usual.FloorMet)
	}
	for _, c := range []struct {
		w      *World
		serves time.Duration
		want   string
	}{
		{late, late.FloorMet + 59*sec, ""},
		{late, late.FloorMet + 61*sec, slow},
		{late, 30 * sec, "recovery/served while cut off"},
		{usual, usual.Nodes[0].Up[0].From + 59*sec, ""},
		{usual, usual.Nodes[0].Up[0].From + 61*sec, slow},
	} {
		d := newIdeal(c.w)
		d.tamper = func(node int, t time.Duration, a *act) {
			a.fresh = true
			a.refuse = t < c.w.FloorMet && node > 0 || t < c.serves && node == 0
		}
		s := summarize(t, c.w, d.part(0, 1, scenario.SeedsPerNode))
		r := s.Recoveries
		if strings.Join(failureKinds(s), "") != c.want || len(r) != 1 || r[0].Cause != "cold_start" {
			t.Fatalf("serving from %v: %+v\n%s", c.serves, r, printed(s))
		}
		whole, afterFloor := (c.serves - c.w.Nodes[0].Up[0].From).Seconds(), (c.serves - c.w.FloorMet).Seconds()
		if c.want == "" && (math.Abs(r[0].Serving.Max-whole) > 0.3 || math.Abs(r[0].AfterFloor.Max-afterFloor) > 0.3) {
			t.Errorf("serving from %v is reported as %+v", c.serves, r)
		}
	}
}

func TestLastingLossRaisesNoLimit(t *testing.T) {
	w, _ := worldOf(t, `churn = 0.0
duration = "12m"
fault = [{kind = "kill", pick = "prefixes", share = 0.25, spare_seeds = true, at = "6m"}]`)
	for _, skewed := range []Span{span(0, 360), span(360, 720)} {
		d := newIdeal(w)
		d.tamper = func(node int, t time.Duration, a *act) {
			if a.refuse = t < w.FloorMet; node == 0 && skewed.holds(t) {
				a.hostileShare = 0.175
			}
		}
		if s := summarize(t, w, d.part(0, 1, 1)); !slices.Contains(failureKinds(s), "fairness/biased") {
			t.Errorf("17.5%% hostile in %v:\n%s", skewed, printed(s))
		}
	}
}

func TestOverATenthIsOutsideThePromise(t *testing.T) {
	for text, want := range map[string]bool{
		"nodes = 125":                false,
		"attack.prefix_share = 0.11": true,
		`fault = [{kind = "kill", share = 0.2, at = "1m"}]`:              false,
		`fault = [{kind = "kill", share = 0.2, at = "1m", for = "10s"}]`: false,
	} {
		if w, _ := worldOf(t, text); w.Outside != want {
			t.Errorf("%s: attackers hold %.3f, outside %v", text, w.HostileShare, w.Outside)
		}
	}
	w := flatWorld(900, 340*sec)
	w.StartShare, w.HostileShare, w.Outside = 0.2, 0.2, true
	s := summarize(t, w, newIdeal(w).part(0, 1, watched))
	for i, want := range []Outcome{Outside, Held, Outside, Outside} {
		if s.Verdicts[i].Outcome != want || s.PromisesHeld || !strings.Contains(s.Conclusion(), "held 20.0% of the prefixes and got 9.9%") {
			t.Fatal(printed(s))
		}
	}
}

func TestHaltedNetworkIsReportedAsHalted(t *testing.T) {
	for _, c := range []struct {
		cut  Span
		want Outcome
		halt [2]float64
	}{
		{Span{100 * sec, Forever}, Halted, [2]float64{100, 400}},
		{Span{0, Forever}, Halted, [2]float64{0, 400}},
		{span(100, 160), Held, [2]float64{100, 160}},
	} {
		w := flatWorld(900, 400*sec)
		w.Splits = []string{"kill"}
		for i := range w.Nodes {
			w.Nodes[i].Exposures = []Exposure{{Span: c.cut, Cut: true}}
		}
		d := newIdeal(w)
		d.tamper = func(_ int, t time.Duration, a *act) { a.refuse = a.refuse || c.cut.holds(t) }
		s := summarize(t, w, d.part(0, 1, watched))
		if s.Verdicts[2].Outcome != c.want || !slices.Equal(s.Halts, [][2]float64{c.halt}) || (s.MinSamplesPerSecond == 0) != (c.want == Halted) {
			t.Errorf("halts %v:\n%s", s.Halts, printed(s))
		}
		if halted := c.want == Halted; (s.ExitStatus() == 1) != halted || strings.HasPrefix(s.Conclusion(), "The network halted") != halted {
			t.Errorf("exit status %d:\n%s", s.ExitStatus(), printed(s))
		}
	}
}

func TestStatedReachIsComparedWithTheRecentTruth(t *testing.T) {
	w, _ := worldOf(t, `attack.prefix_share = 0.0
fault = [{kind = "kill", pick = "prefixes", share = 0.2, spare_seeds = true, at = "100s"}]`)
	j := New(w)
	r := j.Node(0)
	r.Up(0, FirstStart)
	for _, at := range []int{90, 110, 140, 150} {
		r.Round(time.Duration(at)*sec, nil, 0)
		r.Reach(map[int]float64{90: 1.02, 110: 1, 140: 0.95, 150: 0.78}[at])
	}
	if got := summarize(t, w, j.Part(0, w.Duration, HostInfo{})).Reach; math.Abs(got.WorstGap-0.15) > 0.005 || got.At != 140 || got.Off != 0.25 {
		t.Errorf("%+v", got)
	}
}
