package check

import (
	"testing"
	"time"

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
