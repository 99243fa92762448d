package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// A host that has lost its power or its link closes no connection, and neither does a paused daemon or a tunnel to one. So
// every wait for the daemon ends once it has been silent for a while after its reply was due. The next call dials anew.

const (
	// The silence is counted in steps. A stall of the client's own counts as one, so the daemon is not blamed for it.
	silenceStep, silenceSteps = time.Second, 10
	// slowestSave is how long a change may wait for the disk of a daemon that still answers other calls.
	slowestSave = time.Minute
)

var errSilent = fmt.Errorf("it has been silent for %v", silenceSteps*silenceStep)

// watch ends a context when the daemon is silent. It is safe for concurrent use.
type watch struct {
	client *Client
	cancel context.CancelFunc

	mu    sync.Mutex
	timer *time.Timer
	// steps counts the silence so far. The tries of a stream share it.
	steps   *atomic.Int32
	awaited bool
	// silent says that it has ended the context, and ended that its caller has.
	silent, ended bool
}

// watch returns a context for a call whose first reply is due in so long. The caller must end the watch.
func (c *Client) watch(ctx context.Context, due time.Duration) (context.Context, *watch) {
	return c.watchTry(ctx, due, new(atomic.Int32))
}

// watchTry is watch for one of several tries, which go on counting the same steps. A proxy may hang up on each before it has run out.
func (c *Client) watchTry(ctx context.Context, due time.Duration, steps *atomic.Int32) (context.Context, *watch) {
	w := &watch{client: c, steps: steps, awaited: true}
	ctx, w.cancel = context.WithCancel(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(due+silenceStep, w.step)
	return ctx, w
}

func (w *watch) step() {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.awaited:
	case w.steps.Add(1) >= silenceSteps:
		w.silent = true
		w.client.closeIdle()
		w.cancel()
	default:
		w.timer.Reset(silenceStep)
	}
}

// expect follows a sign of the daemon. It says that the next reply is due in so long, or that none is awaited.
func (w *watch) expect(awaited bool, due time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.steps.Store(0)
	w.restart(awaited, due)
}

func (w *watch) restart(awaited bool, due time.Duration) {
	if w.awaited = awaited && !w.ended; !w.awaited {
		w.timer.Stop()
		return
	}
	w.timer.Reset(due + silenceStep)
}

// whileAlive lets a change wait for the daemon's disk, as long as that answers other calls. It returns once ctx has ended.
func (w *watch) whileAlive(ctx context.Context) {
	const every = 3 * silenceStep
	for range slowestSave / every {
		if w.client.sleep(ctx, every) != nil {
			return
		}
		if _, err := w.client.Status(ctx); err == nil {
			w.expect(true, 0)
		}
	}
}

// blame returns the error of a call under the watch, which would otherwise pass for one that its caller has cancelled.
func (w *watch) blame(err error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil && w.silent && !connect.IsWireError(err) && !errors.Is(err, errStopped) {
		return connect.NewError(connect.CodeUnavailable, errSilent)
	}
	return err
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.silent && !w.ended {
		w.client.closeIdle() // the call may have begun a dial just as it was given up
	}
	w.ended = true
	w.restart(false, 0)
	w.cancel()
}

// pacedWatch is the watch of a paced stream. The daemon is awaited only while an event has been asked for, and the pipe is being read.
type pacedWatch struct {
	*watch
	// These have the watch's mu. Owed counts the events, of which the next may take so long, and each after that so long.
	owed        int
	next, later time.Duration
	reading     bool
}

// asked follows a request for more events. That is no sign of the daemon, so a wait that has begun goes on.
func (w *pacedWatch) asked(events int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.owed == 0 {
		w.restart(w.reading, w.next)
	}
	w.owed += events
}

// read runs a read of the pipe, which reports whether it has had one of the events.
func (w *pacedWatch) read(receive func() (served bool, _ error)) error {
	w.mu.Lock()
	w.reading = true
	w.restart(w.owed > 0, w.next)
	w.mu.Unlock()
	served, err := receive()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reading = false; served {
		w.owed, w.next = max(w.owed-1, 0), w.later
	}
	if w.restart(false, 0); err == nil {
		w.steps.Store(0)
	}
	return err
}
