package census

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
)

func TestAdvice(t *testing.T) {
	lose := func(w *ideal, prefixes int, ago time.Duration) {
		w.kill(prefixes)
		w.halt()
		w.run(ago, nil)
	}
	allHold := func(serial uint32) func(*ideal) {
		return func(w *ideal) { w.hear(time.Minute, func(int) spread.Reading { return holds(serial) }) }
	}
	for want, change := range map[string]func(*ideal){
		"There is nothing to publish":         func(*ideal) {},
		"Publish min-prefixes = 160, since":   func(w *ideal) { w.status.Floor = 139 },
		"Publish min-prefixes = 160 if nodes": func(w *ideal) { w.status.Floor = 181; w.run(evidence, nil) },
		"Publish no floor under 181 yet":      func(w *ideal) { w.status.Floor = 181 },
		"does not count as the network does":  func(w *ideal) { w.status.Refusal = &core.Refusal{Reason: core.ErrCutOff} },
		"min-prefixes = 96 only if":           func(w *ideal) { lose(w, 80, 2*time.Minute) },
		"again in a minute":                   func(w *ideal) { lose(w, 80, 30*time.Second) },
		"no floor helps":                      func(w *ideal) { lose(w, 195, Window) },
		"once this node has caught up": func(w *ideal) {
			w.Regroup(prefix.Rules{}, nil)
			w.status.Refusal = &core.Refusal{Reason: core.ErrCatchingUp}
		},
		"they have a newer file, serial 9":            allHold(9),
		"of the prefixes say that they have serial 7": allHold(6),
		"Publish min-prefixes = 240": func(w *ideal) {
			w.join(scattered(200, 100))
			w.run(3*time.Minute, nil)
		},
	} {
		w := newIdeal(1, nil, scattered(0, 200))
		w.status.Floor = 160
		w.run(Window, nil)
		change(w)
		if got := w.report().Advice; !strings.Contains(got, want) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestANodeWithOneFamilySuggestsNoLowerFloor(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 200))
	w.run(Window, nil)
	node := w.subject()
	node.OneFamily, node.Published = true, 190
	if r := w.Snapshot(w.now, node).Report(); !strings.Contains(r.Advice, "both IPv4 and IPv6") || r.SuggestedMinPrefixes != 190 {
		t.Errorf("it suggests %d: %s", r.SuggestedMinPrefixes, r.Advice)
	}
	node.Published = 100
	if r := w.Snapshot(w.now, node).Report(); r.SuggestedMinPrefixes != 160 {
		t.Errorf("it suggests %d: %s", r.SuggestedMinPrefixes, r.Advice)
	}
}

func TestTooFewDrawsSuggestNoChange(t *testing.T) {
	for _, span := range []time.Duration{0, 10 * time.Second} {
		w := newIdeal(1, nil, scattered(0, 2000))
		w.status.Floor = 1500
		if w.run(span, nil); w.report().SuggestedMinPrefixes != 1500 {
			t.Errorf("after %v it suggests %d", span, w.report().SuggestedMinPrefixes)
		}
	}
}

func TestAdviceFollowsAFastGrowthAtOnceAndStaysSo(t *testing.T) {
	for _, age := range []time.Duration{time.Minute, time.Hour} {
		w := newIdeal(1, nil, scattered(0, 20))
		w.status.Floor = 16
		w.run(age, nil)
		w.join(scattered(20, 80))
		w.run(40*time.Second, nil)
		for range (2*growthLag + Window) / (2 * readEvery) {
			w.run(2*readEvery, nil)
			if r := w.report(); !strings.HasPrefix(r.Advice, "Publish min-prefixes = 80") {
				t.Fatalf("a node of %v suggests %d: %s", age, r.SuggestedMinPrefixes, r.Advice)
			}
		}
	}
}

func TestHistoryCountsWhatAnswersInAHalt(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 100))
	w.run(Window, nil)
	w.kill(34)
	w.halt()
	w.run(2*time.Minute, nil)
	if history := w.report().History; history[len(history)-1].LivePrefixes != 66 {
		t.Errorf("%+v", history)
	}
}

// No floor lowers the usual size, so a lower floor alone gives a network no margin back.
func TestAdviceAfterASmallLossNamesTheCureUntilTheMarginIsBack(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 200))
	w.run(evidence+Window, nil)
	for _, c := range []struct {
		floor, required int
		named           bool
	}{{184, 184, true}, {160, 184, true}, {160, 181, true}, {160, 180, false}, {160, 160, false}, {100, 160, false}} {
		w.status.Floor, w.status.Required = c.floor, c.required
		if advice := w.report().Advice; strings.Contains(advice, "network update") != c.named {
			t.Errorf("%+v: %s", c, advice)
		}
	}
	all := scattered(0, 100)
	got, err := Compare([]Named{seenBy(1, all, 0, 86, evidence+Window), seenBy(2, all, 0, 86, evidence+Window)})
	if err != nil || got.Verdict != Agree || !strings.Contains(got.Advice, "network update") {
		t.Errorf("%+v, %v", got, err)
	}
}
