package server

import (
	"context"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/missed"
)

// A round that is sent and never used counts as rest for the peers of the reader's other rounds, unless the
// reader reports it. A stream therefore waits for its reader before it takes the node's next event, and
// leaves it to the node to skip intervals and to drop what has gone stale.

const (
	// readerCheck is how often a stream looks whether its reader has caught up.
	readerCheck = 50 * time.Millisecond
	// A paced reader has stalled once it is hungAfter late for its next event. That is more than any looks ahead.
	hungAfter = 5 * time.Second
	// mostAhead is more events than any reader needs to ask for at once.
	mostAhead = 1024
)

// pace takes the frames of a paced pipe while it has a stream. A far reader sends several ahead,
// and neither its word of missed rounds nor its hanging up must wait behind those.
type pace struct {
	// began is raised when a stream does.
	began clock.Signal

	mu sync.Mutex
	// ready and dropped are the stream's, or nil.
	ready   chan struct{}
	dropped *missed.Rounds
}

// take reports whether a frame was for a stream. A pipe that is not paced has a nil pace.
func (p *pace) take(frame []byte) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dropped == nil {
		return false
	}
	said := pipe.ParsePace(frame)
	if p.dropped.Add(said.Missed); said.WantsMore && len(p.ready) < cap(p.ready) {
		p.ready <- struct{}{}
	}
	return true
}

func (p *pace) feed(ready chan struct{}, dropped *missed.Rounds) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ready, p.dropped = ready, dropped
}

// listen gives a stream the frames of a paced pipe, until stop is called.
func (c *call) listen(dropped *missed.Rounds) (stop func()) {
	if c.pace == nil {
		return func() {}
	}
	c.ready = make(chan struct{}, mostAhead)
	c.pace.feed(c.ready, dropped)
	c.pace.began.Raise()
	return func() { c.pace.feed(nil, nil) }
}

// awaitReady returns once the reader of a paced pipe wants more, or ctx has ended.
// A reader may take its time, so the wait counts only from when it would have hung.
func (c *call) awaitReady(ctx context.Context, interval time.Duration) {
	c.waiting(time.Now().Add(interval + hungAfter))
	defer c.waiting(time.Time{})
	select {
	case <-c.ready:
	case <-ctx.Done():
	}
}

// awaitReader returns once the reader is not behind, or ctx has ended.
func (c *call) awaitReader(ctx context.Context, every time.Duration, behind func() bool) {
	for ctx.Err() == nil && behind() {
		sleep(ctx, every)
	}
	c.waiting(time.Time{})
}

func sleep(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
