package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

// losing returns a fault that takes so many of all the prefixes, of which attackers hold a tenth.
func losing(share float64, keys string) string {
	return fmt.Sprintf(`{kind = "kill", pick = "prefixes", spare_seeds = true, share = %f, %s}`, share/0.9, keys)
}

func TestWhoMustServeInALoss(t *testing.T) {
	const at, large = `at = "100s"`, "nodes = 2500\n"
	const silent = "attack = {victims = 1, tactics = [\"flicker\"]}\n"
	always, half := []Span{{100 * sec, Forever}}, `{kind = "split", share = 0.5, at = "200s", for = "10s"}`
	for _, c := range []struct {
		settings, faults string
		network, each    []Span
	}{
		{"", losing(0.09, at), nil, nil},
		{"", losing(0.24, at), always, always},
		{"", losing(0.25, at), nil, nil},
		{large, losing(0.24, at), always, always},
		{large, losing(0.25, at), nil, nil},
		{"churn = 0.09\n", losing(0.21, at), always, always},
		{"churn = 0.09\n", losing(0.23, at), nil, nil},
		{silent, losing(0.14, at), always, always},
		{silent, losing(0.15, at), nil, nil},
		{"", losing(0.24, at) + "," + half, []Span{span(100, 200), {240 * sec, Forever}}, []Span{span(100, 200), {270 * sec, Forever}}},
		{large, losing(0.24, at) + "," + half, []Span{span(100, 200), {255 * sec, Forever}}, []Span{span(100, 200), {270 * sec, Forever}}},
		// After a full heal each node is judged as recovering, and then as steady.
		{"", half, []Span{span(240, 270)}, nil},
	} {
		w, _ := worldOf(t, c.settings+"duration = \"10m\"\nfault = ["+c.faults+"]")
		if n := w.Nodes[0]; !slices.Equal(n.Borne, c.network) || !slices.Equal(n.Each, c.each) {
			t.Errorf("%s%s: the network must serve in %v, and each node in %v", c.settings, c.faults, n.Borne, n.Each)
		}
	}
}

// lossWorld has a loss from 100 s on, which the network must bear.
func lossWorld(each bool) (*World, Span) {
	w, loss := flatWorld(150, 300*sec), Span{100 * sec, Forever}
	w.Splits = []string{"loss"}
	for i := range w.Nodes {
		n := &w.Nodes[i]
		if n.Exposures, n.Borne = []Exposure{{Span: loss, Cut: true}}, []Span{loss}; each {
			n.Each = n.Borne
		}
	}
	return w, loss
}

func TestMostRoundsMustBeServedInALossThatMustBeBorne(t *testing.T) {
	for _, c := range []struct {
		name, want string
		// One node in so many refuses in the loss, or only in a dip of it. A shunned node is never sampled.
		oneIn                  int
		dip                    Span
		shunned, sound, deeper bool
	}{
		{name: "a few on poor links refuse", oneIn: 25},
		{name: "a sound one refuses", oneIn: 150, sound: true, want: "steady/short in a loss"},
		{name: "a few sound ones refuse in a deeper loss", oneIn: 25, sound: true, deeper: true},
		{name: "too many refuse", oneIn: 15, want: "steady/not borne"},
		{name: "too many refuse in a deeper loss", oneIn: 15, deeper: true, want: "steady/not borne"},
		{name: "one starves", oneIn: 25, shunned: true, want: "recovery/starved"},
		{name: "one starves in a deeper loss", oneIn: 25, shunned: true, deeper: true, want: "recovery/starved"},
		{name: "a sixth refuse for 2 s", oneIn: 6, dip: span(203, 205), sound: true},
		{name: "a sixth refuse for 4 s", oneIn: 6, dip: span(203, 207), sound: true, want: "steady/dip in a loss"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w, refuses := lossWorld(!c.deeper)
			short := len(w.Nodes) / c.oneIn
			if c.dip != (Span{}) {
				refuses, short = c.dip, 0
			}
			for i := range w.Nodes {
				w.Nodes[i].Slow = !c.sound && i%c.oneIn == 0
			}
			d := newIdeal(w)
			d.tamper = func(node int, t time.Duration, a *act) {
				if a.refuse = a.refuse || refuses.holds(t) && node%c.oneIn == 0; c.shunned && refuses.holds(t) {
					a.shun = w.Nodes[1].Host
				}
			}
			s := summarize(t, w, d.part(0, 1, 0))
			if got := strings.Join(failureKinds(s), ", "); got != c.want || s.Borne.Short != short {
				t.Errorf("found %q, and %+v\n%s", got, s.Borne, printed(s))
			}
		})
	}
}

func TestEachNodeMustStartWithinAMinuteOnlyInTheShallowerLoss(t *testing.T) {
	for _, c := range []struct {
		each   bool
		serves time.Duration
		want   string
	}{{true, 209 * sec, ""}, {true, 211 * sec, "steady/late in a loss"}, {false, 211 * sec, ""}} {
		w, _ := lossWorld(c.each)
		w.Nodes[0].Up[0].From, w.Nodes[0].Slow = 150*sec, false
		d := newIdeal(w)
		d.tamper = func(node int, t time.Duration, a *act) { a.refuse = a.refuse || node == 0 && t < c.serves }
		if s := summarize(t, w, d.part(0, 1, 0)); strings.Join(failureKinds(s), ", ") != c.want {
			t.Errorf("%+v:\n%s", c, printed(s))
		}
	}
}

func TestALossIsJudgedUnlessSilenceTakesEveryNodeBeyondIt(t *testing.T) {
	for victims, want := range map[int]Outcome{1: Held, 150: NotJudged} {
		w, _ := lossWorld(false)
		for i := range victims {
			w.Nodes[i].Shunned, w.Nodes[i].Borne = true, []Span{span(100, 200)}
		}
		if s := summarize(t, w, newIdeal(w).part(0, 1, 0)); s.Verdicts[2].Outcome != want {
			t.Errorf("with %d victims:\n%s", victims, printed(s))
		}
	}
}

func TestRequestsInALastingLossAreBounded(t *testing.T) {
	for _, c := range []struct {
		prefixes int
		rate     uint64
		loud     bool
	}{{2000, 200, false}, {2000, 201, true}, {2001, 200, false}, {2001, 201, true}} {
		w, loss := lossWorld(false)
		w.Size = c.prefixes
		j := New(w)
		r := j.Node(0)
		r.Up(0, FirstStart)
		for at := sec; at < w.Duration; at += sec {
			sent := measure.Traffic{Requests: c.rate, PacketsOut: 500}
			if at <= loss.From+Grace {
				sent.Requests = 500
			}
			r.Refusal(at, cutOffReason)
			r.AddTraffic(sent)
		}
		s := summarize(t, w, j.Part(0, w.Duration, HostInfo{}))
		if slices.Contains(failureKinds(s), "steady/loud in a loss") != c.loud || s.SentInLoss.All.Max != 500 {
			t.Errorf("%+v:\n%s", c, printed(s))
		}
	}
}

// Such a node notices each cut only when it is over.
func TestRefusalsBetweenTheFlapsOfALinkAreReported(t *testing.T) {
	w := flatWorld(150, 320*sec)
	w.Splits = []string{"isolate"}
	for at := 100; at < 300; at += 20 {
		w.Nodes[0].Exposures = append(w.Nodes[0].Exposures, Exposure{Span: span(at, at+4), Cut: true})
	}
	d := newIdeal(w)
	d.tamper = func(node int, t time.Duration, a *act) {
		a.refuse = a.refuse || node == 0 && span(100, 300).holds(t) && span(5, 13).holds(t%(20*sec))
	}
	s := summarize(t, w, d.part(0, 1, 0))
	if !strings.Contains(printed(s), "1 of 1 nodes refused (1 stopped), 60.8% of the rounds were served") || s.Splits[0].RefusedAfter.Max != 5 {
		t.Errorf("%+v\n%s", s.Splits, printed(s))
	}
}

func TestMarginIsInStandardDeviationsAmongTheNodes(t *testing.T) {
	var b Bin
	for i := range 100 {
		share := uint64(packShare(0.139+0.002*float64(i%2)) - 1)
		b.Windows, b.Sum, b.Squares = b.Windows+1, b.Sum+share, b.Squares+share*share
	}
	if got := *b.margin(); got < 9.99 || got > 10.01 || new(Bin).margin() != nil {
		t.Errorf("14%% give or take 0.1 has a margin of %.2f", got)
	}
}
