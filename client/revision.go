package client

import (
	"context"

	"github.com/tessellate/peersample/internal/api/apiconv"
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

// revised is the reply to a change. A daemon of an earlier release ignores revisions, and gives zero.
type revised interface{ GetRevision() uint64 }

// change makes a call that no earlier one can undo, even one that was given up and arrives late.
// IfRevision is that field of the request.
func change[Request any, Reply revised](
	ctx context.Context, c *Client, of revision, method func(context.Context, Request) (Reply, error), request Request, ifRevision **uint64,
) (none Reply, _ error) {
	var known uint64
	select {
	case known = <-of:
		defer func() { of <- known }()
	case <-ctx.Done():
		return none, c.explain(ctx.Err())
	}
	for {
		*ifRevision = new(known)
		reply, err := call(ctx, c, method, request)
		present, stale := apiconv.DecodeStale(err)
		switch {
		case stale:
			known = present
		case err != nil:
			return none, err
		default:
			known = reply.GetRevision()
			return reply, nil
		}
	}
}
