// Package missed tells the source of a stream how many of its rounds the reader has dropped unused, and how many it
// may yet drop. The counts travel in the stream's context, so they pass whatever stands between the two.
package missed

import (
	"context"
	"sync/atomic"
)

// Rounds has those counts. It is safe for concurrent use.
type Rounds struct{ dropped, open atomic.Int64 }

// Add notes so many more that were dropped.
func (r *Rounds) Add(rounds int) { r.dropped.Add(int64(rounds)) }

// Take returns how many were dropped, and starts that count again.
func (r *Rounds) Take() int { return int(r.dropped.Swap(0)) }

// SetOpen gives how many the reader holds. It must first Add any that it no longer holds because it has dropped them.
func (r *Rounds) SetOpen(rounds int) { r.open.Store(int64(rounds)) }

// Report is Take, with how many are open. A round that is dropped meanwhile is in one count or both.
func (r *Rounds) Report() (dropped, open int) {
	open = int(r.open.Load())
	return r.Take(), open
}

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
