package client

import (
	"context"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// bunchedPeers is the most that a bunch should hold, so that it fits in the socket.
const bunchedPeers = 128

// cheapestBunch lets the daemon draw once in each of its steps. It at most doubles
// the look-ahead, so an application that wants rounds as they are drawn gets that.
func cheapestBunch(r peersample.StreamRequest) int {
	spare := min(r.Ahead, peersample.MaxAhead-r.Ahead)
	return max(1, min(int(core.Rest/r.Interval), 1+int(spare/r.Interval), bunchedPeers/r.Count))
}

// spaceOut holds an event that has come early in a bunch, until an interval after the last.
// The wall clock may be stepped meanwhile, and then the event's times are moved with it.
func (c *Client) spaceOut(ctx context.Context, request peersample.StreamRequest, last *arrival, event *Event) error {
	if request.Early(event.Number) == 0 || event.Number != last.Number+1 {
		return nil
	}
	due := last.due + request.Interval
	if err := c.sleep(ctx, due-request.Ahead-clock.Now()); err != nil {
		return err
	}
	step := c.WallClock().Add(due - clock.Now()).Sub(event.DueAt)
	if step.Abs() <= stampSlack {
		return nil
	}
	event.DueAt = event.DueAt.Add(step)
	for i := range event.Peers {
		p := &event.Peers[i]
		p.ExpiresAt, p.KeepUntil = p.ExpiresAt.Add(step), p.KeepUntil.Add(step)
	}
	return nil
}
