package poll

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// watcher is a voter that is being asked, whose pings the test answers.
type watcher struct {
	Core
	now time.Duration
	// pings answer those that are open, in the order in which they were sent.
	pings   []func()
	replies int
}

func (w *watcher) Send(_, _ prefix.Host, _ []byte) { w.replies++ }

// newWatcher returns one whose first reading has taken three steps.
func newWatcher() *watcher {
	w := &watcher{}
	w.uplink, w.steps = newUplink(0, keyed.Hash{}), newLateness(0)
	w.config = Config{
		Outbox:    w,
		Sent:      func() (packets, bytes uint64) { return 0, 0 },
		Witnesses: func(count int) []prefix.Host { return make([]prefix.Host, count) },
		Ping: func(sent time.Duration, _ prefix.Host, _ time.Duration, answered func(time.Duration)) {
			w.pings = append(w.pings, func() { answered(w.now - sent) })
		},
	}
	w.run(3)
	w.step(GatherTime, Witnesses)
	return w
}

// step reads so many answers after a pause.
func (w *watcher) step(pause time.Duration, answers int) {
	w.now += pause
	for _, answer := range w.pings[:answers] {
		answer()
	}
	w.pings, w.uplink.asked = w.pings[answers:], w.now
	w.watchUplink(w.now)
}

func (w *watcher) run(steps int) {
	for range steps {
		w.step(GatherTime, 0)
	}
}

// wait lets 15 steps' time pass before it reads so many answers. The node either stands still, or goes on stepping.
func (w *watcher) wait(stalled bool, answers int) {
	if stalled {
		w.step(15*GatherTime, answers)
		return
	}
	w.run(14)
	w.step(GatherTime, answers)
}

func (w *watcher) beginReading() {
	w.uplink.gauge.begin(sendVolley(w.now, &w.config, w.config.Witnesses(Witnesses), 0))
}

func TestAReadingIsHighOnlyIfTheNodeHasNotStoodStill(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		w := newWatcher()
		w.beginReading()
		w.wait(stalled, Witnesses)
		if w.BurstCut() == stalled {
			t.Errorf("stalled: %v, and so is high", stalled)
		}
	}
}

// A node that keeps stalling would otherwise complete no reading of a full link.
func TestManyShortStallsDoNotExcuseALongQueue(t *testing.T) {
	for stalls, wantHigh := range map[int]bool{1: false, 4: true} {
		w := newWatcher()
		w.beginReading()
		for range stalls {
			w.step(200*time.Millisecond, 0)
		}
		if w.step(200*time.Millisecond, Witnesses); w.BurstCut() != wantHigh {
			t.Errorf("after %d stalls, high is %v", stalls+1, w.BurstCut())
		}
	}
}

func TestLatePingsTimeALinkOnlyIfMostAreLateAndTheNodeHasNotStoodStill(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		for late := range Witnesses + 1 {
			w := newWatcher()
			w.considerTrial(w.now, true)
			w.step(GatherTime, Witnesses)
			w.run(6)
			w.step(GatherTime, 2*Witnesses-late)
			w.wait(stalled, late)
			if timed := w.uplink.unconfirmed > 0; timed != (late > Witnesses/2 && !stalled) {
				t.Errorf("with %d late, and stalled %v, timed is %v", late, stalled, timed)
			}
		}
	}
}

func TestAStallInATrialCostsNoReply(t *testing.T) {
	w := newWatcher()
	w.considerTrial(w.now, true)
	const replies = 100
	for range replies {
		w.uplink.gathering.gather(prefix.Host{}, prefix.Host{}, make([]byte, 300))
	}
	w.wait(true, 0)
	if burst := w.uplink.trials[0].sent; w.replies != replies || burst > firstBurst+300+headers {
		t.Errorf("it sends %d replies, and times %.0f bytes", w.replies, burst)
	}
}

func TestATrialLetsAFewRepliesPassThatReplaceLostOnes(t *testing.T) {
	w := newWatcher()
	w.network, w.repeats = wire.NewNetwork("test"), repeats{cells: new([repeatCells]sighting)}
	w.considerTrial(w.now, true)
	for i := range 20 {
		reply := wire.PollPacket{Kind: wire.TaggedReply, Nonce: wire.Nonce{byte(i)}}
		sighting, _ := w.repeats.note(public(1), reply.Nonce)
		sighting.echoed = i%2 == 1
		if w.send(prefix.Host{}, public(1), &reply); w.replies != min((i+1)/2, mostSpared) {
			t.Fatalf("%d of %d replies have left, of which every second one replaces another", w.replies, i+1)
		}
	}
}

func TestOnlyASecondFailedTryBarsLiftingALimitForLong(t *testing.T) {
	beyond := func(gap time.Duration) *trial {
		tried := &trial{ahead: &volley{answers: Witnesses}, behind: &volley{answers: Witnesses}, sent: firstRate * roomTime.Seconds(), beyond: true}
		for i := range Witnesses {
			tried.behind.took[i] = gap
		}
		return tried
	}
	for failures, wantLimited := range map[int]bool{1: false, 2: true} {
		c, now := newCapacity(0), time.Second
		c.limit(now, firstRate)
		for range failures {
			c.weigh(now, beyond(roomTime), true)
			now += 2 * calmPause
		}
		if c.weigh(now, beyond(0), false); c.limited(now) != wantLimited {
			t.Errorf("after %d failures and a try that found room, limited is %v", failures, !wantLimited)
		}
	}
}

func TestAStatedRateEndsTheTrialUnderWayAndNoOtherBegins(t *testing.T) {
	w := newWatcher()
	w.considerTrial(w.now, true)
	w.uplink.gathering.gather(prefix.Host{}, prefix.Host{}, make([]byte, 300))
	if w.SetUplink(w.now, 100_000); w.replies != 1 {
		t.Error("the gathered reply is lost")
	}
	const span = 10 * calmPause
	w.pings = nil
	for range span / GatherTime {
		w.considerTrial(w.now, true)
		w.run(1)
	}
	if most := Witnesses * int(span/calmPause); len(w.pings) > most || !w.Overdue(w.now) {
		t.Errorf("it sends %d pings, of %d at most, and overdue is %v though none is answered", len(w.pings), most, w.Overdue(w.now))
	}
}
