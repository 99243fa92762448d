package driver

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/protocol/core"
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

// pacer puts the loop's step right behind a round, where it can. The two then
// share a wake-up, which saves a streaming daemon a twentieth of its CPU, and the next round
// does not arrive in the middle of a step.
//
// A round that comes when a step is nearly due starts that step. While rounds
// come, the timer runs a little late, so it drifts toward them and then never fires.
type pacer struct {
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
func (p *pacer) sleep(began, now core.Instant, pause time.Duration) bool {
	p.nearlyDue.Store(int64(began + pause - pause/earlyParts))
	sampled := p.sampled.Swap(false)
	if sampled {
		pause += pause / lateParts
	}
	p.alarm = max(began+pause, now+shortestSleep)
	running := p.sleeper.Sleep(p.alarm - now)
	p.afterRound = p.nearlyDue.Swap(0) == 0
	p.giveWayAt = 0
	return running
}

// giveWay lets in a call that has arrived during a long step. A single thread
// looks at its sockets only when all goroutines wait, so yielding would not do.
func (p *pacer) giveWay(now core.Instant, clock func() core.Instant) {
	switch {
	case !p.follows:
	case p.giveWayAt == 0 && p.afterRound:
		p.giveWayAt = now + firstStretch
	case p.giveWayAt == 0:
		p.giveWayAt = now + stretch
	case now >= p.giveWayAt:
		p.sleeper.Sleep(1) // after Close the next sleep fails too
		runtime.Gosched()
		// On a full core that has cost a wait for the next turn, and one for each batch would leave the step no time.
		back := clock()
		p.giveWayAt = back + max(stretch, back-now)
	}
}

func (p *pacer) noteRound(now core.Instant) {
	if !p.follows {
		return
	}
	if !p.sampled.Load() {
		p.sampled.Store(true)
	}
	from := p.nearlyDue.Load()
	if from == 0 || int64(now) < from {
		return
	}
	first := p.nearlyDue.CompareAndSwap(from, 0)
	if first {
		p.sleeper.Wake()
	}
}
