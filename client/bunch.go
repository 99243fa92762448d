package client

import (
	"cmp"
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

// askForBunch follows the use of an event. If a bunch is next, and the reader is left waiting for it, it asks for
// all of it at the moment when it is to be drawn. So the daemon wakes once for a bunch, and not once for each round.
func (c *Client) askForBunch(ctx context.Context, request peersample.StreamRequest, a arrival) {
	p, most, untilDraw := a.turn.pace, cheapestBunch(request), a.nextBunch-clock.Now()
	rounds := min(cmp.Or(request.Bunch, most), most)
	if rounds == 1 || untilDraw <= 0 || p.distance() > 0 || c.sleep(ctx, untilDraw) != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.askUpTo(a.turn.place + uint64(rounds))
}
