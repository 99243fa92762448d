package term

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
)

// A node's disk has the term that remote takers may go on with, or one of these.
const (
	// None says that a reply has ended them all.
	None Term = 0
	// Unknown is what a new directory says, and one of release 0.9.2. Any term counts, since a rightful taker must
	// outlast an upgrade and a lost disk. Most such nodes have no taker at all.
	Unknown Term = 1
	// Any is Unknown once a term has been given out.
	Any Term = 2
)

// Save replaces what the disk says and then calls apply, or does neither.
type Save func(ctx context.Context, was, is Term, apply func() error) error

// ErrUnsure is wrapped by an error of Save after which the disk may say either.
var ErrUnsure = errors.New("the saved term is in doubt")

// Book has a node's present term, and keeps it across restarts. It writes only when a remote taker follows a reply,
// and when a reply may end one. So a voter that only sets replies writes once in the life of its directory.
// It is safe for concurrent use.
type Book struct {
	save Save
	// turn is held across a write. It guards saved, which the disk says unless unsure, and gaveUp, which says that Unknown could not be replaced.
	turn           chan struct{}
	saved          Term
	unsure, gaveUp bool

	// mu guards what follows, and is never held across a write.
	mu      sync.Mutex
	present Term
	// open says that any term counts as the present one, and held that a remote taker may have that.
	open, held bool
}

// NewBook goes on from what the disk says.
func NewBook(saved Term, save Save) *Book {
	b := &Book{save: save, turn: make(chan struct{}, 1), saved: saved, present: saved}
	b.open, b.held = saved == Unknown || saved == Any, saved >= Any
	if saved <= Any {
		b.present = Any + 1 + rand.N[Term](1<<62) // so that no term of an earlier run fits
	}
	return b
}

// Reply calls set, which calls End. If that ends a remote taker the disk learns of it first, and a failure there changes nothing.
func (b *Book) Reply(ctx context.Context, set func() error) error {
	return b.inTurn(ctx, func() error {
		b.mu.Lock()
		held := b.held
		b.mu.Unlock()
		switch {
		case held && (b.saved != None || b.unsure):
			return b.write(ctx, None, set)
		case b.saved == Unknown && !b.gaveUp:
			// No taker is known, so a broken disk must not stop the voter. It is tried once, whatever the caller's patience.
			if b.gaveUp = b.write(context.WithoutCancel(ctx), None, set) != nil; !b.gaveUp {
				return nil
			}
		}
		return set()
	})
}

// Clear calls end, which tells its taker the Present term. For a remote taker it then saves that.
// A failure there is no error: at worst it ends the taker at the next restart.
func (b *Book) Clear(ctx context.Context, end func() error) error {
	if ctx.Value(remoteKey{}) == nil {
		return end()
	}
	return b.inTurn(ctx, func() error {
		if err := end(); err != nil {
			return err
		}
		b.mu.Lock()
		lasting := b.present
		if b.held = true; b.open {
			lasting = Any
		}
		b.mu.Unlock()
		if b.saved != lasting || b.unsure {
			_ = b.write(ctx, lasting, func() error { return nil })
		}
		return nil
	})
}

func (b *Book) inTurn(ctx context.Context, change func() error) error {
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
		return change()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *Book) write(ctx context.Context, t Term, apply func() error) error {
	err := b.save(ctx, b.saved, t, apply)
	if err == nil {
		b.saved = t
	}
	b.unsure = err != nil && (b.unsure || errors.Is(err, ErrUnsure))
	return err
}

// Present returns the term.
func (b *Book) Present() Term {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.present
}

// End begins the next term.
func (b *Book) End() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.present, b.open, b.held = b.present+1, false, false
}

// Admit reports whether a taker's term lasts. One that has none yet gets the present one.
func (b *Book) Admit(own *Term) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	*own = cmp.Or(*own, b.present)
	b.held = b.held || b.open && *own != b.present
	return b.open || *own == b.present
}
