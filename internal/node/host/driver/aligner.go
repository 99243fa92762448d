package driver

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

const (
	// shortestSleep lets other goroutines run under any flood.
	shortestSleep = time.Millisecond
	// stretch is how long a step works before it looks for a waiting call. Right
	// after a round, none is expected for firstStretch.
	stretch      = 250 * time.Microsecond
	firstStretch = 5 * time.Millisecond
	// A round may start a step early by one part in earlyParts of its pause. The timer runs
	// late by half of that, so it can't drift past a round.
	earlyParts = 8
	lateParts  = 2 * earlyParts
)

// aligner starts the loop's step just after a caller's round, where it can. The process then wakes
// once for both, which saves a streaming daemon 5% of its CPU. And the next round does not arrive in
// the middle of a step.
//
// A round that comes when a step is nearly due starts that step. While rounds
// come, the timer runs a little late, so it drifts toward them and then never fires.
type aligner struct {
	sleeper clock.Sleeper
	// follows is set in a process with one thread. With more, a step runs beside
	// a round, and waking it would cost the caller a system call.
	follows bool
	// nearlyDue is when a round may start the next step, or zero if none may.
	nearlyDue atomic.Int64
	sampled   atomic.Bool

	// These belong to the loop: whether a round started this step, when the
	// step next gives way, and when the timer was to start it.
	afterRound       bool
	giveWayAt, alarm core.Instant
}

// sleep waits until pause after the step that began. It returns false after Close.
func (a *aligner) sleep(began, now core.Instant, pause time.Duration) bool {
	a.nearlyDue.Store(int64(began + pause - pause/earlyParts))
	sampled := a.sampled.Swap(false)
	if sampled {
		pause += pause / lateParts
	}
	a.alarm = max(began+pause, now+shortestSleep)
	running := a.sleeper.Sleep(a.alarm - now)
	a.afterRound = a.nearlyDue.Swap(0) == 0
	a.giveWayAt = 0
	return running
}

// giveWay lets in a call that has arrived during a long step. A single thread
// looks at its sockets only when all goroutines wait, so yielding would not do.
func (a *aligner) giveWay(now core.Instant, clock func() core.Instant) {
	switch {
	case !a.follows:
	case a.giveWayAt == 0 && a.afterRound:
		a.giveWayAt = now + firstStretch
	case a.giveWayAt == 0:
		a.giveWayAt = now + stretch
	case now >= a.giveWayAt:
		a.sleeper.Sleep(1) // after Close the next sleep fails too
		runtime.Gosched()
		// On a full core that has cost a wait for the next turn, and one for each batch would leave the step no time.
		back := clock()
		a.giveWayAt = back + max(stretch, back-now)
	}
}

func (a *aligner) noteRound(now core.Instant) {
	if !a.follows {
		return
	}
	if !a.sampled.Load() {
		a.sampled.Store(true)
	}
	from := a.nearlyDue.Load()
	if from == 0 || int64(now) < from {
		return
	}
	first := a.nearlyDue.CompareAndSwap(from, 0)
	if first {
		a.sleeper.Wake()
	}
}
