package server

import (
	"context"
	"sync"
	"sync/atomic"
)

// streamQuery is what a stream's next poll asks.
type streamQuery struct {
	atomic.Pointer[[]byte]
	*subject
	// number counts the named streams, in the order in which they began.
	number uint64
}

// streamQueries has a *streamQuery under the name of each named stream of polls.
type streamQueries struct {
	byName sync.Map
	begun  atomic.Uint64
}

// give has a name stand for a stream's query, unless a newer stream has it. A stream that its caller had not
// given up by the time that it was numbered is older than that caller's next.
func (q *streamQueries) give(ctx context.Context, name string, query *streamQuery) error {
	query.number = q.begun.Add(1)
	if err := callOf(ctx).givenUp(ctx); err != nil {
		return err
	}
	for {
		holder, _ := q.byName.LoadOrStore(name, query)
		if holder.(*streamQuery).number >= query.number || q.byName.CompareAndSwap(name, holder, query) {
			return nil
		}
	}
}
