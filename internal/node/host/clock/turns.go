package clock

import "context"

// Turns lets a test run one goroutine at a time, in an order that repeats. A goroutine takes a ticket
// before it waits, and awaits the ticket's turn once the wait is over. It is nil outside such a test.
type Turns func() (awaitTurn func())

// Take takes a ticket.
func (t Turns) Take() (awaitTurn func()) {
	if t == nil {
		return func() {}
	}
	return t()
}

type turnsKey struct{}

// In returns a context that carries them, for code that has no driver at hand.
func (t Turns) In(ctx context.Context) context.Context { return context.WithValue(ctx, turnsKey{}, t) }

// TurnsOf returns those that In has put in a context, or nil.
func TurnsOf(ctx context.Context) Turns {
	t, _ := ctx.Value(turnsKey{}).(Turns)
	return t
}
