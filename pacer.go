package peersample

import (
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/clock"
	"github.com/tessellate/peersample/internal/core"
)

// shortestSleep leaves other goroutines a turn under any flood.
const shortestSleep = time.Millisecond

// pacer puts the loop's step right behind a round, where it can. The two then
// share a wake-up, and the next round does not arrive in the middle of a step.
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
}

// sleep waits until pause after the step that began. It returns false after Close.
func (p *pacer) sleep(began, now core.Instant, pause time.Duration) bool {
	p.nearlyDue.Store(int64(began + pause - pause/8))
	defer p.nearlyDue.Store(0)
	if p.sampled.Swap(false) {
		pause += pause / 16
	}
	return p.sleeper.Sleep(max(shortestSleep, began+pause-now))
}

func (p *pacer) noteRound(now core.Instant) {
	if !p.follows {
		return
	}
	if !p.sampled.Load() {
		p.sampled.Store(true)
	}
	if from := p.nearlyDue.Load(); from != 0 && int64(now) >= from && p.nearlyDue.CompareAndSwap(from, 0) {
		p.sleeper.Wake()
	}
}
