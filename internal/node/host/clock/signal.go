package clock

import "context"

// Signal wakes one goroutine. Raising it never blocks.
type Signal chan struct{}

// NewSignal returns one that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise ends the present wait, or the next.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait reports whether the signal was raised before ctx ended.
func (s Signal) Wait(ctx context.Context) bool {
	defer TurnsOf(ctx).Take()()
	if ctx.Err() != nil { // a select would choose at random
		return false
	}
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
