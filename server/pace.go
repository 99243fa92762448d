package server

import (
	"context"
	"time"
)

// A caller's rounds are independent only as they follow each other in its hand, so it must see each
// that is dealt. A stream therefore waits for its reader before it takes the node's next event, and
// leaves it to the node to skip intervals and to take back what has gone stale.

// readerCheck is how often a stream looks whether its reader has caught up.
const readerCheck = 50 * time.Millisecond

// awaitReady returns once the reader of a paced pipe wants more, or ctx has ended. It gives the rounds that the reader has dropped.
func (c *call) awaitReady(ctx context.Context) (dropped []byte) {
	defer c.waiting(time.Time{})
	for {
		select {
		case dropped = <-c.ready:
			return dropped
		case <-ctx.Done():
			return nil
		case <-time.After(watchEvery):
			c.behind(0) // a reader may take its time, but one that leaves its socket unread can be displaced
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
