package server

import (
	"context"
	"sync"

	"github.com/tessellate/peersample/internal/host/process"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

// reserves has one for each process that polls. One process can be any number of users, and use up all of theirs.
type reserves struct {
	mu    sync.Mutex
	known map[string]*poll.Reserve
}

// with returns the context for a caller's polls.
func (r *reserves) with(ctx context.Context, c *call) context.Context {
	name := c.conn.process
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known[name] == nil {
		// One that is forgotten starts afresh, as a newcomer does.
		if r.known == nil || len(r.known) >= maxNames {
			r.known = map[string]*poll.Reserve{}
		}
		r.known[name] = new(poll.Reserve)
	}
	return process.WithReserve(ctx, r.known[name])
}
