package client

import (
	"context"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/core"
)

// bunchedPeers is the most that a bunch should hold, so that it fits in the socket.
const bunchedPeers = 128

// cheapestBunch lets the daemon draw once in each of its steps. It at most doubles
// the look-ahead, so an application that wants rounds as they are drawn gets that.
func cheapestBunch(r peersample.StreamRequest) int {
	spare := min(r.Ahead, peersample.MaxAhead-r.Ahead)
	return max(1, min(int(core.Rest/r.Interval), 1+int(spare/r.Interval), bunchedPeers/r.Count))
}

// spaceOut holds an event that has come early in a bunch, until Ahead before it is due.
// A wall clock that is set back can't make that longer than an interval.
func (c *Client) spaceOut(ctx context.Context, request peersample.StreamRequest, event *Event) error {
	early := event.DueAt.Add(-request.Ahead).Sub(c.WallClock())
	wait := min(early, request.Early(event.Number), request.Interval)
	if wait <= 0 {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
