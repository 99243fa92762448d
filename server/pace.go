package server

import (
	"context"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/api/pipe"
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

// listen takes the frames of a paced pipe as they come, until stop is called. A far reader sends several
// ahead, and neither its word of missed rounds nor its hanging up must wait behind those.
func (c *call) listen(dropped *missed.Rounds) (stop func()) {
	if c.frames == nil {
		return func() {}
	}
	c.ready = make(chan struct{}, mostAhead)
	stopping := make(chan struct{})
	var listener sync.WaitGroup
	listener.Go(func() {
		for {
			select {
			case frame, open := <-c.frames:
				if !open {
					return
				}
				rounds, wantsMore := pipe.ParsePace(frame)
				if dropped.Add(rounds); wantsMore && len(c.ready) < cap(c.ready) {
					c.ready <- struct{}{}
				}
			case <-stopping:
				return
			}
		}
	})
	return sync.OnceFunc(func() { close(stopping); listener.Wait() })
}

// awaitReady returns once the reader of a paced pipe wants more, or ctx has ended.
func (c *call) awaitReady(ctx context.Context, interval time.Duration) {
	defer c.waiting(time.Time{})
	for hung := time.Now().Add(interval + hungAfter); ; {
		select {
		case <-c.ready:
			return
		case <-ctx.Done():
			return
		case <-time.After(max(watchEvery, time.Until(hung))):
			// A reader may take its time. One that leaves its socket unread, or has hung, can be displaced.
			if !c.behind(0) && time.Now().After(hung) {
				c.waiting(hung)
			}
		}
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
