package client

import (
	"context"
	"time"

	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/clock"
)

// revision holds what the client last heard of the revision of something that its calls change.
// A change takes it out, so the client's own changes do not make each other stale.
type revision chan uint64

// newRevision starts with zero, which no daemon has.
func newRevision() revision {
	r := make(revision, 1)
	r <- 0
	return r
}

// A change fails with the code "aborted" once others have got in before it so often, and for so long.
const leastStale, longestStale = 8, 10 * time.Second

// revised is the reply to a change.
type revised interface{ GetRevision() uint64 }

// change makes a call that no earlier one can undo, even one that was given up and arrives late.
// IfRevision is that field of the request.
func change[Request any, Reply revised](
	ctx context.Context, c *Client, of revision, method func(context.Context, Request) (Reply, error), request Request, ifRevision **uint64,
) (none Reply, _ error) {
	ctx, w := c.watch(ctx, 0)
	defer w.end()
	if of == c.settings {
		go w.whileAlive(ctx)
	}
	var known uint64
	select {
	case known = <-of:
		defer func() { of <- known }()
	case <-ctx.Done():
		return none, c.explain(w.blame(ctx.Err()))
	}
	// The loop is inside the call, whose repeats are bounded: a change whose reply is lost makes its own repeat stale.
	return callUnder(context.WithValue(ctx, countedTries{}, true), w, func(ctx context.Context, request Request) (Reply, error) {
		for tries, began := 1, clock.Now(); ; tries++ {
			*ifRevision = new(known)
			reply, err := method(ctx, request)
			if err == nil {
				known = reply.GetRevision()
			}
			present, stale := apiconv.DecodeStale(err)
			if !stale {
				return reply, err
			}
			if known = present; tries >= leastStale && clock.Now()-began > longestStale {
				return reply, err
			}
			w.expect(true, 0)
		}
	}, request)
}
