package poll

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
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
	w.uplink = newUplink(0)
	w.config = Config{
		Outbox:    w,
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

// wait lets 16 steps' time pass before it reads so many answers. The node either stands still, or goes on stepping.
func (w *watcher) wait(stalled bool, answers int) {
	if stalled {
		w.step(16*GatherTime, answers)
		return
	}
	w.run(15)
	w.step(GatherTime, answers)
}

func TestAReadingIsHighOnlyIfTheNodeHasNotStoodStill(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		w := newWatcher()
		w.uplink.gauge.begin(w.now, &w.config)
		w.wait(stalled, Witnesses)
		if w.LinkStrained() == stalled {
			t.Errorf("stalled: %v, and so is strained", stalled)
		}
	}
}

func TestLatePingsOfATrialCountOnlyIfTheNodeHasNotStoodStill(t *testing.T) {
	for stalled, want := range map[bool]int{false: faredWorse * Witnesses, true: 0} {
		w := newWatcher()
		w.uplink.trial.begin(w.now)
		w.run(9)
		w.step(GatherTime, Witnesses)
		w.wait(stalled, 2*Witnesses)
		if score := w.uplink.trial.score; score != want {
			t.Errorf("stalled: %v, and the score is %d, not %d", stalled, score, want)
		}
	}
}

func TestAStallCallsOffATrialAndCostsNoReply(t *testing.T) {
	w := newWatcher()
	w.uplink.trial.begin(w.now)
	w.uplink.trial.gather(prefix.Host{}, prefix.Host{}, []byte("reply"))
	w.wait(true, 0)
	if w.replies != 1 || len(w.pings) > 0 {
		t.Errorf("it sends %d replies and %d pings", w.replies, len(w.pings))
	}
}
