package census

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A node forgets a prefix whose draw was lost, until gossip names it again.
func TestAnExactCountIsExactUnderPacketLoss(t *testing.T) {
	for seed, size := range []int{9, 20, 79, 150, 290} {
		w := newIdeal(uint64(seed), nil, scattered(0, size))
		back, exact := map[core.Instant][]prefix.Host{}, 0
		w.run(time.Minute, nil)
		w.run(10*time.Minute, func() {
			if w.random.IntN(90) == 0 {
				lost, at := w.live[0], w.now+time.Duration(w.random.IntN(15))*time.Second
				w.Missed(w.now, lost)
				w.live, back[at] = w.live[1:], append(back[at], lost)
			}
			w.live = append(w.live, back[w.now]...)
			r := w.report()
			if r.LiveError == 0 {
				exact++
			}
			if r.LiveError == 0 && r.LivePrefixes != size {
				t.Fatalf("it counts exactly %d of %d", r.LivePrefixes, size)
			}
		})
		if exact < 200 {
			t.Errorf("among %d, only %d of 600 counts are exact", size, exact)
		}
	}
}

func TestACountIsExactAgainSoonAfterAPrefixHasGoneAndAmongGhosts(t *testing.T) {
	for _, remembered := range []bool{false, true} {
		w := newIdeal(1, nil, scattered(0, 60))
		w.run(time.Minute, nil)
		w.Missed(w.now, w.live[0])
		if w.kill(1); !remembered {
			w.dead = nil
		}
		ghosts := 1000
		w.run(settleTime+returnTime+time.Second, func() { w.Missed(w.now, scattered(ghosts, 1)[0]); ghosts++ })
		if r := w.report(); r.LivePrefixes != 59 || r.LiveError != 0 {
			t.Errorf("it counts %d ± %d of 59", r.LivePrefixes, r.LiveError)
		}
	}
}

// A sounding can make the memory drop a prefix, which no draw then tries.
func TestAPrefixThatTheMemoryHasDroppedIsNotCountedAsSure(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 200))
	w.run(Window, nil)
	w.live = w.live[1:]
	w.run(Window, func() {
		if r := w.report(); r.LivePrefixes-r.LiveError > 199 {
			t.Fatalf("it counts %d ± %d of 199", r.LivePrefixes, r.LiveError)
		}
	})
}

func TestAHaltedNodeOnALossyLinkSuggestsARightFloorOrNone(t *testing.T) {
	for seed, c := range []struct {
		size, left int
		missed     float64
	}{{1000, 700, 0.05}, {1000, 1000, 0.28}, {1000, 600, 0.15}, {12_000, 7200, 0.1}, {12_000, 12_000, 0.3}} {
		w := newIdeal(uint64(seed), nil, scattered(0, c.size))
		w.status.Floor, w.loss = core.RightFloor(c.size), c.missed
		w.kill(c.size - c.left)
		w.halt()
		for range 20 {
			w.run(30*time.Second, nil)
			if r := w.report(); 100*r.SuggestedMinPrefixes < 96*core.RightFloor(c.left) {
				t.Errorf("%+v: it counts %d ± %d, and suggests %d", c, r.LivePrefixes, r.LiveError, r.SuggestedMinPrefixes)
			}
		}
		if floor := w.report().SuggestedMinPrefixes; 10*floor > 9*c.left {
			t.Errorf("%+v: in the end it suggests %d, which leaves no room", c, floor)
		}
	}
}

// afterALoss is a node that has served for long among 1,000 prefixes, and of which some have just gone.
func afterALoss(seed uint64, floor, lost int) *ideal {
	w := newIdeal(seed, nil, scattered(0, 1000))
	w.status.Floor, w.status.Required = floor, 800
	w.run(2*evidence, nil)
	w.live = w.live[lost:]
	return w
}

// Under an outgrown floor, too, a confirmation would lower what nodes require.
func TestANodeThatServesSuggestsLessThanItRequiresOnlyAfterAnHour(t *testing.T) {
	for _, floor := range []int{800, 500} {
		w := afterALoss(1, floor, 150)
		for since := Window; since < evidence; since += Window {
			if w.run(Window, nil); w.report().SuggestedMinPrefixes != 800 {
				t.Fatalf("after %v it suggests %d", since, w.report().SuggestedMinPrefixes)
			}
		}
		if w.run(2*Window, nil); w.report().SuggestedMinPrefixes != 680 {
			t.Errorf("after an hour it suggests %d", w.report().SuggestedMinPrefixes)
		}
	}
}

func TestANewcomerThatServesSuggestsJustWhatItRequires(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, core.MinPeers))
	w.run(time.Minute, nil)
	for required := core.MinPeers; required < 2000; required++ {
		if w.status.Required = required; w.report().SuggestedMinPrefixes != required {
			t.Fatalf("it suggests %d for %d", w.report().SuggestedMinPrefixes, required)
		}
	}
}

func TestOneNodeThatHasHaltedEndsTheWaitOfAComparison(t *testing.T) {
	for _, c := range []struct {
		refused   time.Duration
		verdict   string
		suggested int
	}{{0, Unsure, 0}, {10 * time.Second, Unsure, 0}, {time.Minute, Loss, 584}} {
		var reports []Named
		for seed := range uint64(3) {
			w := afterALoss(seed, 800, 270)
			w.status.Pressed = true
			if w.run(Window, nil); seed == 0 && c.refused > 0 {
				w.halt()
				w.status.Pressed, w.status.Since = false, w.now-c.refused
			}
			r := w.report()
			r.Node = fmt.Sprint(seed)
			reports = slices.Insert(reports, 0, Named{r.Node, r})
		}
		if got, err := Compare(reports); err != nil || got.Verdict != c.verdict || got.SuggestedMinPrefixes != c.suggested {
			t.Errorf("%+v: %+v, %v", c, got, err)
		}
	}
}
