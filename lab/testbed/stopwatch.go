package testbed

import (
	"strings"
	"sync"
	"time"

	"github.com/tessellate/peersample/lab/check/measure"
)

// lookEvery is long enough that most calls end before the first look, and so cost nothing.
const lookEvery = 40 * time.Millisecond

// After closeLooks, each is twice as far from the last. On a full core every call is slow, and the looks would keep it full.
const closeLooks = 10

// stopwatch finds where one client's calls wait. While a call is open it looks at the daemon's threads now and
// then, and books the time since its last look to what it sees. As much as a look comes late, the client's own process was held up.
type stopwatch struct {
	clock  func() time.Duration
	states func() (states string, ran time.Duration)
	timer  *time.Timer

	mu   sync.Mutex
	open bool
	call measure.Call
	// At the last look the daemon was at place, and had run for ran in all. It has been seen asleep for slept since it last ran.
	looked, ran, slept time.Duration
	// gap is the time from that look to the next.
	gap   time.Duration
	place measure.Place
}

func newStopwatch(clock func() time.Duration, states func() (string, time.Duration)) *stopwatch {
	w := &stopwatch{clock: clock, states: states}
	w.timer = time.AfterFunc(lookEvery, w.look)
	w.timer.Stop()
	return w
}

// start opens a call that was due at a time, and returns the time now.
func (w *stopwatch) start(due time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open, w.call, w.looked, w.place = true, measure.Call{Due: due}, w.clock(), measure.InClient
	w.call.Spent[measure.InClient], w.slept = w.looked-due, 0
	w.gap = lookEvery
	w.timer.Reset(w.gap)
	return w.looked
}

func (w *stopwatch) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.open {
		return
	}
	states, ran := w.states()
	if w.place == measure.InClient {
		w.ran = ran // how long it ran before the first look is not known
	}
	switch {
	case strings.Contains(states, "T"):
		w.place = measure.Stopped
	case strings.Contains(states, "D"):
		w.place = measure.OnDisk
	case strings.Contains(states, "R"):
		w.place = measure.Queued
	default:
		w.place = measure.Asleep
	}
	if w.book(ran); w.looked-w.call.Due >= closeLooks*lookEvery {
		w.gap *= 2
	}
	w.timer.Reset(w.gap)
}

func (w *stopwatch) book(ran time.Duration) {
	now := w.clock()
	watched := min(now-w.looked, w.gap)
	running := min(max(0, ran-w.ran), watched)
	w.call.Spent[measure.Running] += running
	w.call.Spent[w.place] += watched - running
	w.call.Spent[measure.InClient] += now - w.looked - watched
	if ran != w.ran {
		w.slept = 0
	}
	if w.place == measure.Asleep {
		w.slept += watched - running
	}
	w.looked, w.ran = now, ran
}

func (w *stopwatch) stop() measure.Call {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	if w.book(w.ran); w.place == measure.Asleep {
		// A daemon that has not run since had answered already.
		if _, ran := w.states(); ran == w.ran {
			w.call.Spent[measure.Asleep] -= w.slept
			w.call.Spent[measure.InClient] += w.slept
		}
	}
	w.open, w.call.Took = false, w.looked-w.call.Due
	return w.call
}
