// Package latest gives a schedule a query that another goroutine may change at any time.
//
// A busy machine can hold a schedule up between NextQuery and the poll, which would then be dated after a
// change and yet lack it. So the schedule reads this query only once it has dated the poll.
package latest

import (
	"context"
	"sync/atomic"
)

// Query is what a schedule's next poll asks.
type Query = atomic.Pointer[[]byte]

type key struct{}

// With returns a context for a schedule that asks query, whatever its NextQuery returns.
func With(ctx context.Context, query *Query) context.Context {
	return context.WithValue(ctx, key{}, query)
}

// Of returns that query, or nil.
func Of(ctx context.Context) *Query {
	query, _ := ctx.Value(key{}).(*Query)
	return query
}
