package server

import (
	"context"
	"runtime"
	"time"
)

// givenUp returns an error if it is known that nobody waits for the call. A tunnel can hide that.
func (c *call) givenUp(ctx context.Context) error {
	if c.multiplexed {
		// What the client has sent so far may cancel this call.
		arrived := c.conn.Arrived()
		for runtime.Gosched(); c.conn.handled.Load() < arrived && ctx.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	}
	// The kernel knows of a hang-up before ctx does.
	if ctx.Err() != nil || c.conn.HungUp() {
		return whyEnded(ctx)
	}
	return nil
}
