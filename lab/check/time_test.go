package check

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
	"github.com/tessellate/peersample/lab/check/timing"
)

func TestAStintIsChargedOnlyWithWhatItSpentUntilItServed(t *testing.T) {
	w := flatWorld(900, 100*sec)
	w.Splits, w.Nodes[0].Exposures = []string{"split"}, []Exposure{{Span: Span{40 * sec, 60 * sec}, Cut: true}}
	d, j := newIdeal(w), New(w)
	var now time.Duration
	// Its process runs for a tenth of the time before the split, and a half after.
	j.Node(0).Watch(func() timing.Spent {
		return timing.Spent{Age: now.Milliseconds(), CPU: (min(now, 40*sec)/10 + max(0, now-40*sec)/2).Milliseconds()}
	}, false)
	d.tamper = func(_ int, t time.Duration, a *act) { now, a.refuse = t, t < 10*sec || t >= 40*sec && t < 68*sec }
	d.play(j, 0)
	phases := summarize(t, w, j.Part(0, w.Duration, HostInfo{Real: true})).Time.Phases
	if len(phases) != 2 {
		t.Fatalf("%+v", phases)
	}
	for i, want := range []struct{ seconds, cpu float64 }{{10, 1000}, {8, 4000}} {
		if p := phases[i]; p.Seconds.Max != want.seconds || p.Body.CPU != want.cpu || p.Last[0].Handicaps[0] != "poor link" {
			t.Errorf("%+v, want %+v", p, want)
		}
	}
}

func TestASteadySecondLeavesOutStartsFaultsAndHeals(t *testing.T) {
	w := flatWorld(300, 400*sec)
	w.Faults = []Span{span(120, 140), span(200, 230)}
	w.Splits = []string{"split"}
	for i := range w.Nodes {
		w.Nodes[i].Exposures = []Exposure{{Span: span(200, 230), Cut: true}}
	}
	d, j := newIdeal(w), New(w)
	d.tamper = func(node int, t time.Duration, a *act) {
		a.refuse = t < 10*sec || span(200, 240).holds(t)
		if t%(5*sec) != 0 {
			return
		}
		cpu := 100 * time.Millisecond
		if anyHolds([]Span{span(95, 121), span(145, 201), span(325, 400)}, t) {
			cpu = time.Duration(1+node) * 10 * time.Millisecond
		}
		j.Node(node).Ran(t, cpu)
	}
	d.play(j, 0)
	d.play(j, 1)
	s := summarize(t, w, j.Part(0, w.Duration, HostInfo{Real: true}))
	if got := s.Time.Steady; got == nil || got.Mean != 3 || got.ByNode.Min != 2 || got.ByNode.Max != 4 || got.Seconds < 2*160 {
		t.Errorf("%+v", got)
	}
}

func TestLateStartsAreAShareOfTheSoundHostsOwn(t *testing.T) {
	w := flatWorld(300, 100*sec)
	d := newIdeal(w)
	d.tamper = func(node int, t time.Duration, a *act) { a.refuse = t < 10*sec || node < 5 && t < 70*sec }
	var parts []*Part
	for host, health := range []measure.Health{{}, {Steal: 0.2}, {Standstill: sec}} {
		p := d.part(host, 3, 30)
		health.Links = make([]measure.Link, 3)
		p.Host.Real, p.Host.Health = true, health
		parts = append(parts, p)
	}
	var text strings.Builder
	summarize(t, w, parts...).Time.Print(&text)
	if want := "| cold start | 5 of 30, 16.67% | 3 of 20, 15.00% | 2 of 10, 20.00% |"; !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
		t.Errorf("%q is not in:\n%s", want, &text)
	}
}

func TestRoundsServedAfterACutAreNotPutDownToIt(t *testing.T) {
	w := flatWorld(300, 100*sec)
	w.Splits, w.Nodes[0].Exposures = []string{"no seed in reach"}, []Exposure{{Span: span(0, 30), Cut: true}}
	d := newIdeal(w)
	d.tamper = func(node int, t time.Duration, a *act) { a.refuse = t < 45*sec }
	text := printed(summarize(t, w, d.part(0, 1, 1)))
	if !strings.Contains(text, "% of the rounds were served until 20s after its end; while it lasted, no sample was given\n") {
		t.Error(text)
	}
}
