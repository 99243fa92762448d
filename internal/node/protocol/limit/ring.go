package limit

import "slices"

// Ring keeps the latest items, up to a fixed number.
type Ring[T any] struct {
	items  []T
	oldest int
}

// NewRing returns an empty ring.
func NewRing[T any](room int) Ring[T] { return Ring[T]{items: make([]T, 0, room)} }

// Add replaces the oldest item if there is no room.
func (r *Ring[T]) Add(item T) {
	if len(r.items) < cap(r.items) {
		r.items = append(r.items, item)
		return
	}
	r.items[r.oldest] = item
	r.oldest = (r.oldest + 1) % len(r.items)
}

// Len counts the items.
func (r *Ring[T]) Len() int { return len(r.items) }

// Latest returns the item that came n before the latest. There must be one.
func (r *Ring[T]) Latest(n int) T { return r.items[(r.oldest+len(r.items)-1-n)%len(r.items)] }

// All returns a copy, oldest first.
func (r *Ring[T]) All() []T { return slices.Concat(r.items[r.oldest:], r.items[:r.oldest]) }
