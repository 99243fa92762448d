package census

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// quiet runs for a time in which no signal may fire.
func (w *ideal) quiet(t *testing.T, span time.Duration) {
	t.Helper()
	w.run(span, func() {
		if s := w.Signals(w.now, len(w.live), 30*time.Second); s.Flood || s.SuddenGrowth || s.LargeHolder {
			t.Fatalf("%+v", s)
		}
	})
}

func TestAFloodMustLast(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 1000))
	w.unasked = 1000
	w.quiet(t, time.Minute)
	w.unasked = 5
	w.quiet(t, 5*time.Minute)
	w.unasked = 100
	if w.run(3*time.Minute, nil); !w.Signals(w.now, len(w.live), 30*time.Second).Flood || w.Signals(w.now, len(w.live), 30*time.Second).UnaskedPerSecond != 100 {
		t.Errorf("%+v", w.Signals(w.now, len(w.live), 30*time.Second))
	}
}

func TestSuddenGrowthIsSignalledUntilItHasLasted(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 3000))
	w.quiet(t, time.Hour)
	w.join(scattered(3000, 300))
	w.run(3*time.Minute, nil)
	if r := w.report(); !r.Signals.SuddenGrowth || r.SuggestedMinPrefixes != 2640 {
		t.Errorf("%+v, with a floor of %d", r.Signals, r.SuggestedMinPrefixes)
	}
	w.run(2*growthLag, nil)
	if r := w.report(); r.Signals.SuddenGrowth || r.SuggestedMinPrefixes != 2640 {
		t.Errorf("once it has lasted: %+v, with a floor of %d", r.Signals, r.SuggestedMinPrefixes)
	}
}

func TestAFewNewPrefixesAreNoGrowth(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 20))
	w.quiet(t, Window)
	w.join(scattered(20, 5))
	w.quiet(t, Window)
}

func TestTheEndOfACutIsNoGrowth(t *testing.T) {
	all := scattered(0, 3000)
	w := newIdeal(1, nil, all)
	w.quiet(t, 15*time.Minute)
	w.live = all[:2400]
	w.quiet(t, 3*time.Minute)
	w.live = all
	w.quiet(t, 30*time.Minute)
	w.live, w.status.Refusal = all[:1000], &core.Refusal{}
	w.quiet(t, 30*time.Minute)
	w.live, w.status.Refusal = all, nil
	w.quiet(t, 30*time.Minute)
}

func TestALargeHolder(t *testing.T) {
	w := newIdeal(1, nil, append(scattered(0, 955), ipv6(0, 45)...))
	w.quiet(t, time.Hour)
	w.join(ipv6(45, 30))
	w.run(Window, nil)
	if s := w.Signals(w.now, len(w.live), 30*time.Second); !s.LargeHolder || s.Holder != "2800::/20" {
		t.Errorf("a block has 7%%: %+v", s)
	}
}

func TestFewPrefixesAndPrivateSpaceAreNoLargeHolder(t *testing.T) {
	newIdeal(1, nil, append(scattered(0, 9), ipv6(0, 3)...)).quiet(t, Window)

	var lan []prefix.Host
	for i := range uint32(50) {
		lan = append(lan, prefix.V4(10<<24|i, 1))
	}
	w := newIdeal(1, nil, lan)
	w.Regroup(prefix.Rules{Private: true, Bits4: 32}, nil)
	w.quiet(t, Window)
	if r := w.report(); r.TopBlocks[0].Prefixes != 50 || r.IsLarge(r.TopBlocks[0]) {
		t.Errorf("%+v", r.TopBlocks)
	}
}

func TestANetworkThatHasShrunkAgainHasNotGrown(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 30))
	w.run(10*time.Minute, nil)
	w.join(scattered(30, 15))
	w.run(4*time.Minute, nil)
	w.kill(16)
	w.halt()
	w.run(time.Minute, nil)
	w.status.Refusal = nil
	w.quiet(t, 30*time.Minute)
}
