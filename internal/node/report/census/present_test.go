package census

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func (w *ideal) halt() { w.status.Refusal = &core.Refusal{Reason: core.ErrCutOff, Need: core.MinPeers} }

func hasBlock(r *Report, block string) bool {
	return slices.ContainsFunc(r.TopBlocks, func(h Holder) bool { return h.String() == block })
}

// A block that came late has more of the newer draws, so its share would rise as the older ones expire.
func TestADeadBlockIsGoneAndTheOthersStay(t *testing.T) {
	for name, others := range map[string]int{"alone": 0, "in a halt": 100} {
		w := newIdeal(1, nil, scattered(0, 300))
		w.run(Window, nil)
		w.live = slices.Concat(ipv6(0, 30), w.live)
		w.run(2*time.Minute, nil)
		if h := w.report().TopBlocks[0]; h.String() != "2800::/20" || math.Abs(h.Share-30.0/330) > h.ShareError {
			t.Fatalf("%s: before the loss: %+v", name, h)
		}

		w.kill(30 + others)
		if others > 0 {
			w.halt()
		}
		w.run(30*time.Second, nil)
		w.run(2*Window, func() {
			r := w.report()
			off := math.Abs(float64(r.LivePrefixes - len(w.live)))
			if hasBlock(&r, "2800::/20") || r.Signals.LargeHolder || len(r.TopBlocks) != MaxHolders || off > float64(2*r.LiveError+1) {
				t.Fatalf("%s: after %d s, %d ± %d of %d are live: %+v", name, r.WindowSeconds, r.LivePrefixes, r.LiveError, len(w.live), r.TopBlocks)
			}
		})
	}
}

func TestTheCountInAHaltCoversTheTruth(t *testing.T) {
	const runs, left = 40, 7200
	// A floor that is suggested must be right, and one must be suggested by the time that the manual says.
	for after, suggests := range map[time.Duration]bool{20 * time.Second: false, time.Minute: false, 3*time.Minute + 20*time.Second: true, Window: true} {
		missed := 0
		for seed := range uint64(runs) {
			w := newIdeal(seed, nil, scattered(0, 12000))
			w.run(Window, nil)
			w.kill(12000 - left)
			w.halt()
			w.run(after, nil)
			r := w.report()
			want := r.MinPrefixes
			if suggests {
				want = core.RightFloor(r.LivePrefixes)
			}
			if r.LiveError > left/8 || r.SuggestedMinPrefixes != want {
				t.Fatalf("after %v: %d ± %d, and a floor of %d", after, r.LivePrefixes, r.LiveError, r.SuggestedMinPrefixes)
			}
			if share := float64(want) / left; suggests && math.Abs(share-0.8) > 0.04 {
				t.Errorf("after %v it suggests %.0f%% of the live prefixes", after, 100*share)
			}
			if max(r.LivePrefixes-left, left-r.LivePrefixes) > r.LiveError {
				missed++
			}
		}
		if missed > runs/7 {
			t.Errorf("after %v, %d of %d intervals miss the truth, want about 1 in 20", after, missed, runs)
		}
	}
}

func TestASteadyNetworkKeepsItsWholeWindow(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 12000))
	w.kill(3000)
	w.run(Window, nil)
	for range 60 {
		w.run(time.Minute, nil)
		if r := w.report(); r.WindowSeconds != 300 {
			t.Fatalf("it looks back %d s", r.WindowSeconds)
		}
	}
}

// A miss is known seconds after an answer to a draw of the same moment would have been.
func TestLateMissesDoNotSwellTheCount(t *testing.T) {
	w, hosts := newIdeal(1, nil, nil), scattered(0, 2000)
	const delay = 4 * time.Second
	for second := range 12 {
		w.now += time.Second
		for i := range 10 {
			w.Drawn(w.now, hosts[10*second+i], 2000, false)
		}
		for i := 0; i < 10 && time.Duration(second)*time.Second >= delay; i++ {
			w.Missed(w.now-delay, hosts[1000+10*second+i])
		}
	}
	if r := w.report(); r.LivePrefixes != 1000 {
		t.Errorf("half of 2000 prefixes answer, and it counts %d", r.LivePrefixes)
	}
}

// One prefix in 200 is too few to be a change of size.
func TestASmallNetworkDoubtsAPrefixAtItsFirstMiss(t *testing.T) {
	w := newIdeal(1, nil, slices.Concat(ipv6(0, 1), scattered(0, 199)))
	w.run(2*Window, nil)
	gone := w.live[0]
	w.kill(1)
	w.Missed(w.now, gone)
	w.run(settleTime+time.Second, nil)
	if r := w.report(); r.LivePrefixes != 199 || r.LiveError != 1 || r.LiveIPv6 != 0 || r.WindowSeconds != 300 {
		t.Errorf("%d ± %d are live, and %d IPv6, in %d s", r.LivePrefixes, r.LiveError, r.LiveIPv6, r.WindowSeconds)
	}
	w.live, w.dead = append(w.live, gone), nil
	w.Drawn(w.now, gone, 200, false)
	w.run(settleTime+time.Second, nil)
	if r := w.report(); r.LivePrefixes != 200 || !slices.Contains(r.DrawnPrefixes, new(prefix.Rules).Range(gone)) {
		t.Errorf("once it has answered again, %d are live", r.LivePrefixes)
	}
}

// The step after a pause makes many draws, whose misses are known last.
func TestTheOrderOfOneStepsDrawsIsNoChangeOfSize(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 59))
	w.kill(40)
	w.run(2*time.Minute, nil)
	w.now += 7 * time.Second
	for _, host := range slices.Concat(w.live, w.live) {
		w.Drawn(w.now, host, 59, false)
	}
	for _, host := range slices.Concat(w.dead, w.dead) {
		w.Missed(w.now, host)
	}
	w.now += settleTime + time.Second
	if r := w.report(); r.LivePrefixes != 19 {
		t.Errorf("it counts %d ± %d of 19", r.LivePrefixes, r.LiveError)
	}
}

func TestAnAnswerThatIsUsedAgainBringsNoDeadPrefixBack(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 60))
	w.run(time.Minute, nil)
	w.Missed(w.now, w.live[0])
	w.Drawn(w.now+2*time.Second, w.live[0], 60, false)
	w.live = w.live[1:]
	w.run(time.Minute, nil)
	if r := w.report(); r.LivePrefixes != 59 {
		t.Errorf("it counts %d ± %d of 59", r.LivePrefixes, r.LiveError)
	}
}

func TestAPrefixThatIsNoLongerDrawnIsNotCounted(t *testing.T) {
	w := newIdeal(1, nil, scattered(0, 60))
	w.run(time.Minute, nil)
	w.live = w.live[1:]
	w.run(time.Minute, nil)
	if r := w.report(); r.LivePrefixes != 59 {
		t.Errorf("it counts %d ± %d of 59", r.LivePrefixes, r.LiveError)
	}
}

func TestACensusIsNotBehindItsNodesRefusal(t *testing.T) {
	for _, size := range []int{30, 300, 12000} {
		readings, missed, left := 0, 0, size*2/3
		for seed := range uint64(10) {
			w := newIdeal(seed, nil, scattered(0, size))
			w.run(Window, nil)
			w.kill(size - left)
			w.run(7*time.Second, nil)
			w.status.Since, w.status.Refusal = w.now, &core.Refusal{Reason: core.ErrCutOff, Have: left, Need: size * 4 / 5}
			w.run(15*time.Second, func() {
				r := w.report()
				if readings++; max(r.LivePrefixes-left, left-r.LivePrefixes) > r.LiveError {
					missed++
				}
			})
		}
		if missed > readings/10 {
			t.Errorf("among %d, %d of %d intervals miss the truth", size, missed, readings)
		}
	}
}

func TestACensusIsTrueOrUnsureWhenItsNodeFindsHiddenPrefixes(t *testing.T) {
	for seed, c := range []struct{ size, hidden int }{{200, 12}, {3000, 100}, {3000, 400}, {12_000, 700}} {
		var nodes [2]*ideal
		left := c.size * 3 / 5
		for i := range nodes {
			w := newIdeal(uint64(2*seed+i), nil, scattered(0, c.size))
			w.kill(c.size - left + i*c.hidden)
			w.status.Since, w.status.Refusal = w.now, &core.Refusal{Reason: core.ErrCutOff, Have: left, Need: c.size * 4 / 5}
			w.run(Window, nil)
			nodes[i] = w
		}
		w := nodes[1]
		w.live, w.dead, w.status.Relearned = slices.Concat(w.live, w.dead[c.size-left:]), w.dead[:c.size-left], w.now
		var got Comparison
		for range 20 {
			a, b := Named{"a", nodes[0].report()}, Named{"b", w.report()}
			a.Node, b.Node = a.Name, b.Name
			got, _ = Compare([]Named{a, b})
			if got.Verdict == Split || got.Verdict == Loss && b.LivePrefixes+3*b.LiveError/2 < left {
				t.Fatalf("%+v, after %v: %+v", c, w.now-w.status.Relearned, got)
			}
			nodes[0].run(10*time.Second, nil)
			w.run(10*time.Second, nil)
		}
		if got.Verdict != Loss {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}
