// Package missed tells the source of a stream how many of its rounds the reader has dropped unused.
// The count travels in the stream's context, so it passes whatever stands between the two.
package missed

import (
	"context"
	"sync/atomic"
)

// Rounds counts those that the source has yet to hear of. It is safe for concurrent use.
type Rounds struct{ count, rests atomic.Int64 }

// Add notes so many more.
func (r *Rounds) Add(rounds int) { r.count.Add(int64(rounds)) }

// Take returns the count, and starts it again.
func (r *Rounds) Take() int { return int(r.count.Swap(0)) }

// Prolong asks that peers rest for so many more rounds, as if those had been missed. They still count toward the reader's pace.
func (r *Rounds) Prolong(rounds int) { r.rests.Add(int64(rounds)) }

// TakeRests is Take for Prolong.
func (r *Rounds) TakeRests() int { return int(r.rests.Swap(0)) }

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
