// Package missed tells the source of a stream how many of its rounds the reader has dropped unused.
// The count travels in the stream's context, so it passes whatever stands between the two.
package missed

import (
	"context"
	"sync/atomic"
	"time"
)

// Rounds has that count. It is safe for concurrent use.
type Rounds struct {
	// Patience is how far the reader may fall behind and still catch up. It is set before the stream begins.
	Patience time.Duration
	dropped  atomic.Int64
}

// Passed returns how many intervals the source must skip, when the next round was due so long ago.
func (r *Rounds) Passed(late, interval time.Duration) uint64 {
	if late < r.Patience || late < 0 {
		return 0
	}
	return uint64(late / interval)
}

// Add notes so many more that were dropped.
func (r *Rounds) Add(rounds int) { r.dropped.Add(int64(rounds)) }

// Take returns how many were dropped, and starts that count again.
func (r *Rounds) Take() int { return int(r.dropped.Swap(0)) }

type key struct{}

// With returns a context for a stream whose reader adds to rounds.
func With(ctx context.Context, rounds *Rounds) context.Context {
	return context.WithValue(ctx, key{}, rounds)
}

// Of returns the count of a stream's reader, or a new one if it keeps none.
func Of(ctx context.Context) *Rounds {
	if rounds, ok := ctx.Value(key{}).(*Rounds); ok {
		return rounds
	}
	return new(Rounds)
}
