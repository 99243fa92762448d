package check

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALossOfOverAFifthMustBeBorneAndADeeperOneNeedNot(t *testing.T) {
	const loss = `{kind = "kill", pick = "prefixes", spare_seeds = true, at = "100s", share = `
	for faults, want := range map[string][]Span{
		"[" + loss + "0.1}]":   nil,
		"[" + loss + "0.245}]": {{100 * sec, Forever}},
		"[" + loss + "0.27}]":  nil,
		"[" + loss + `0.245}, {kind = "split", share = 0.5, at = "200s", for = "10s"}]`: {span(100, 200), {270 * sec, Forever}},
	} {
		w, _ := worldOf(t, "churn = 0.0\nduration = \"10m\"\nfault = "+faults)
		if got := w.Nodes[0].Borne; !slices.Equal(got, want) {
			t.Errorf("%s must be borne in %v, want %v", faults, got, want)
		}
	}
}

func TestMostRoundsMustBeServedInALossThatMustBeBorne(t *testing.T) {
	loss := Span{100 * sec, Forever}
	for _, c := range []struct {
		name, want string
		// One node in so many refuses in the loss. A shunned node is never sampled.
		oneIn          int
		shunned, sound bool
	}{
		{name: "a few on poor links refuse", oneIn: 25},
		{name: "a sound one refuses", oneIn: 150, sound: true, want: "steady/short in a loss"},
		{name: "too many refuse", oneIn: 15, want: "steady/not borne"},
		{name: "one starves", oneIn: 25, shunned: true, want: "recovery/starved"},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := flatWorld(150, 400*sec)
			w.Splits = []string{"loss"}
			for i := range w.Nodes {
				w.Nodes[i].Exposures, w.Nodes[i].Borne = []Exposure{{Span: loss, Cut: true}}, []Span{loss}
				w.Nodes[i].Slow = !c.sound && i%c.oneIn == 0
			}
			d := newIdeal(w)
			d.tamper = func(node int, t time.Duration, a *act) {
				if a.refuse = a.refuse || loss.holds(t) && node%c.oneIn == 0; c.shunned && loss.holds(t) {
					a.shun = w.Nodes[1].Host
				}
			}
			s := summarize(t, w, d.part(0, 1, 0))
			if got := strings.Join(failureKinds(s), ", "); got != c.want || s.Borne.Short != len(w.Nodes)/c.oneIn {
				t.Errorf("found %q, and %+v\n%s", got, s.Borne, printed(s))
			}
		})
	}
}
