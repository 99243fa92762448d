package check

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

var span = wholeSeconds

// depths are the parts of an exposure under 70% and 60%.
type depths = [len(deepCuts)]Span

func TestWhatAnExposureExcuses(t *testing.T) {
	var (
		long, brief = span(100, 160), span(100, 112)
		large       = Exposure{Span: long}
		cut         = Exposure{Span: long, Cut: true}
		deep        = Exposure{Span: long, Cut: true, Deep: depths{long, long}}
		justDeep    = Exposure{Span: long, Cut: true, Deep: depths{long}}
		briefDeep   = Exposure{Span: brief, Cut: true, Deep: depths{brief, brief}}
		seedless    = Exposure{Span: span(0, 90), Cut: true}
	)
	const biased, overdue = "fairness/biased", "recovery/served while cut off"
	for _, c := range []struct {
		name     string
		exposure Exposure
		// The node refuses in one span and draws 50% hostile in the other.
		refuses, skewed Span
		reason, want    string
		start           time.Duration
	}{
		{name: "no seed, refuses", exposure: seedless, refuses: span(0, 120)},
		{name: "no seed, serves", exposure: seedless, skewed: span(0, 90), want: biased},

		{name: "refuses and recovers", exposure: deep, refuses: span(115, 180)},
		{name: "skewed before refusing", exposure: deep, refuses: span(115, 180), skewed: span(85, 115), want: biased},
		{name: "skewed after refusing", exposure: deep, refuses: span(115, 170), skewed: span(170, 190), want: biased},
		{name: "slow after the heal", exposure: deep, refuses: span(115, 225), want: "recovery/slow to recover"},
		{name: "skewed in a shallow cut", exposure: cut, skewed: long, want: biased},
		{name: "view outlasts a brief cut", exposure: briefDeep, skewed: span(100, 136), want: biased},

		{name: "large side is fair", exposure: large},
		{name: "large side is skewed", exposure: large, skewed: span(100, 150), want: biased},
		{name: "large side refuses", exposure: large, refuses: span(115, 120), want: "steady/refused"},

		{name: "need not refuse", exposure: cut},
		{name: "never refuses", exposure: deep, want: overdue},
		{name: "refuses late", exposure: deep, refuses: span(121, 170), want: overdue},
		{name: "just deep, refuses in time", exposure: justDeep, refuses: span(140, 170)},
		{name: "just deep, refuses late", exposure: justDeep, refuses: span(141, 170), want: overdue},
		{name: "just deep, newcomer serves", exposure: justDeep, start: 110 * sec, refuses: span(121, 160), want: overdue},
		{name: "serves again too soon", exposure: deep, refuses: span(115, 150), want: overdue},
		{name: "wrong reason", exposure: deep, refuses: span(115, 170), reason: "catching_up", want: "recovery/wrong reason"},
		{name: "newcomer serves", exposure: deep, start: 110 * sec, want: overdue},
		{name: "newcomer serves for a moment", exposure: deep, start: 110 * sec, refuses: span(121, 160), want: overdue},
		{name: "newcomer catches up", exposure: deep, start: 110 * sec, refuses: long, reason: "catching_up"},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := flatWorld(900, 400*sec)
			n := &w.Nodes[0]
			w.Splits, n.Exposures, n.Up[0].From = []string{"split"}, []Exposure{c.exposure}, c.start
			d := newIdeal(w)
			d.tamper = func(node int, t time.Duration, a *act) {
				if node == 0 && c.refuses.holds(t) {
					if a.refuse, a.reason = true, c.reason; c.reason == "" {
						a.reason = "cut_off"
					}
				}
				if node == 0 && c.skewed.holds(t) {
					a.hostileShare = 0.5
				}
			}
			s := summarize(t, w, d.part(0, 1, watched))
			if strings.Join(failureKinds(s), ", ") != c.want || s.PromisesHeld != (c.want == "") {
				t.Fatalf("found %v\n%s", failureKinds(s), printed(s))
			}
			side := s.Splits[0]
			if c.refuses.From == 115*sec && side.RefusedAfter.Max != 15 || c.skewed == c.exposure.Span && side.Share < 0.2 {
				t.Errorf("the split is reported as %+v", side)
			}
		})
	}
}

func worldWithFault(t *testing.T, fault string) (*World, *plan.Plan) {
	path := filepath.Join(t.TempDir(), "fault.toml")
	if err := os.WriteFile(path, []byte("nodes = 500\n[[fault]]\nat = \"60s\"\n"+fault), 0o600); err != nil {
		t.Fatal(err)
	}
	w, p := plannedWorld(t, path, scenario.Overrides{}, 1)
	return afterLaunch(w), p
}

func afterLaunch(w *World) *World {
	for i := range w.Nodes {
		w.Nodes[i].Exposures = slices.DeleteFunc(w.Nodes[i].Exposures, func(e Exposure) bool { return e.Launch })
	}
	return w
}

func TestPlanSaysWhoIsCutOff(t *testing.T) {
	split := span(60, 90)
	deep := Exposure{Span: split, Cut: true, Deep: depths{split, split}}
	for share, want := range map[string][2]Exposure{
		"0.05": {{Span: split}, deep},
		"0.13": {{Span: split}, deep},
		"0.15": {{Span: split, Cut: true}, deep},
		"0.33": {{Span: split, Cut: true}, deep},
		"0.34": {{Span: split, Cut: true, Deep: depths{split}}, deep},
		"0.45": {deep, deep},
	} {
		w, p := worldWithFault(t, "kind = \"split\"\nfor = \"30s\"\nshare = "+share)
		for i, n := range p.Nodes {
			if got := w.Nodes[i].Exposures; n.Alive(60*sec) && (len(got) == 0 || got[0] != want[n.Link.Faults]) {
				t.Errorf("share %s, picked %d: %+v", share, n.Link.Faults, got)
				break
			}
		}
	}
}

func TestPlanJudgesNodesWithNoSeed(t *testing.T) {
	w, _ := worldWithFault(t, "kind = \"kill\"\npick = \"seeds\"\nfor = \"2m\"")
	seedless := 0
	for _, n := range w.Nodes {
		for _, e := range n.Exposures {
			if seedless++; !e.Cut || e.Deep != (depths{}) {
				t.Fatalf("%+v", e)
			}
		}
	}
	if seedless == 0 {
		t.Error("no node joined while the seeds were gone")
	}
}

func TestPlanExcusesOnlyAStartWhoseFirstPacketMissesTheSeeds(t *testing.T) {
	_, p := worldWithFault(t, "kind = \"kill\"\npick = \"seeds\"\nfor = \"2m\"")
	i := slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.Start > 70*sec })
	n := &p.Nodes[i]
	n.Seeds = []prefix.Host{p.Fakes[0].Addr, p.Nodes[0].Addr}
	margin := core.Step + core.Rest + n.Link.Delay() + p.Nodes[0].Link.Delay()
	for before, excused := range map[time.Duration]bool{time.Millisecond: true, margin: true, margin + time.Millisecond: false} {
		n.Start, n.Events[0].At = 60*sec-before, 60*sec-before
		got := FromPlan(p).Nodes[i].Exposures
		if (len(got) > 0) != excused || excused && (got[0].From != n.Start || got[0].To > 181*sec) {
			t.Errorf("starting %v before the seeds go: %+v", before, got)
		}
	}
}

func TestPermanentLossIsNotHeld(t *testing.T) {
	planned, _ := worldWithFault(t, "kind = \"kill\"\nshare = 0.7\nspare_seeds = true")
	loss := planned.Nodes[slices.IndexFunc(planned.Nodes, func(n Node) bool { return len(n.Exposures) > 0 })].Exposures[0]
	if want := (Span{60 * sec, Forever}); loss != (Exposure{Span: want, Cut: true, Deep: depths{want, want}}) {
		t.Fatalf("%+v", loss)
	}

	w := flatWorld(900, 400*sec)
	w.Splits, w.Nodes[0].Exposures = []string{"kill at 60s"}, []Exposure{loss}
	d := newIdeal(w)
	d.tamper = func(node int, t time.Duration, a *act) {
		if node == 0 && t > 70*sec {
			a.refuse, a.reason = true, "cut_off"
		}
	}
	s := summarize(t, w, d.part(0, 1, watched))
	for i, want := range []Outcome{Held, Held, NotJudged, NotJudged} {
		if v := s.Verdicts[i]; v.Outcome != want || strings.Contains(v.Detail, "kill at 60s never ends") != (want == NotJudged) || s.PromisesHeld {
			t.Fatal(printed(s))
		}
	}
}

func TestFailedAndSlowCallsAreCountedOutsideFaults(t *testing.T) {
	w := flatWorld(2, time.Minute)
	w.Faults = []Span{span(20, 30)}
	j := New(w)
	r := j.Node(0)
	r.Up(0, FirstStart)
	r.Failure(5 * sec)
	r.Round(10*sec, nil, sec)
	r.Round(12*sec, nil, 2*sec)
	r.Round(14*sec, nil, 2*sec)
	r.Failure(25 * sec)
	r.Round(25*sec, nil, 2*sec)
	r.Round(31*sec, nil, 5*sec)
	s := summarize(t, w, j.Part(0, w.Duration, HostInfo{}))
	if s.FailedCalls != 1 || s.SlowRounds != 2 || !strings.Contains(printed(s), "1 calls failed and 2 rounds") {
		t.Error(printed(s))
	}
}

func TestColdStartAndLaterJoinsAreApart(t *testing.T) {
	w := flatWorld(900, 2*time.Minute)
	w.Nodes[0].Up[0].From, w.Nodes[1].Up[0].From = 30*sec, 31*sec
	s := summarize(t, w, newIdeal(w).part(0, 1, watched))
	if !strings.Contains(printed(s), "; later_join 10.0, 10.0, 10.0\n") {
		t.Error(printed(s))
	}
	got := s.Recoveries
	if len(got) != 2 || got[0].Cause != "cold_start" || got[0].Serving.Count != watched-1 || got[1].Cause != "later_join" || got[1].Serving.Count != 1 {
		t.Errorf("%+v", got)
	}
}

func TestRestartBeforeServingCountsAsAnEmptyDisk(t *testing.T) {
	l := newLife(&Node{})
	for i, cause := range []Start{FirstStart, GoodDisk, GoodDisk, DamagedDisk, OldDisk} {
		at := time.Duration(i) * time.Minute
		if l.start(at, cause); i == 1 {
			l.served(at+sec, RoundSize, 0)
		}
		l.stop(at + 2*sec)
	}
	var got []Start
	for _, s := range l.Stints {
		got = append(got, s.Cause)
	}
	if want := []Start{FirstStart, EmptyDisk, GoodDisk, DamagedDisk, EmptyDisk}; !slices.Equal(got, want) {
		t.Errorf("listed as %v, want %v", got, want)
	}
}
