package server

import (
	"context"
	"time"
)

// A caller's rounds are independent only as they follow each other in its hand, so it must see each
// that is dealt. A stream therefore waits for its reader before it takes the node's next event, and
// leaves it to the node to skip intervals and to take back what has gone stale.

const (
	// readerCheck is how often a stream looks whether its reader has caught up.
	readerCheck = 50 * time.Millisecond
	// A paced reader has stalled once it is hungAfter late for its next event. That is more than any looks ahead.
	hungAfter = 5 * time.Second
)

// awaitReady returns once the reader of a paced pipe wants more, or ctx has ended. It gives the rounds that the reader has dropped.
func (c *call) awaitReady(ctx context.Context, interval time.Duration) (dropped []byte) {
	defer c.waiting(time.Time{})
	for hung := time.Now().Add(interval + hungAfter); ; {
		select {
		case dropped = <-c.ready:
			return dropped
		case <-ctx.Done():
			return nil
		case <-time.After(watchEvery):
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
