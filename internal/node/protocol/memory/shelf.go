package memory

// shelf holds items at positions that stay the same until they are removed.
type shelf[T any] struct {
	items []T
	free  []uint32
}

func (s *shelf[T]) add(item T) uint32 {
	if last := len(s.free) - 1; last >= 0 {
		i := s.free[last]
		s.free, s.items[i] = s.free[:last], item
		return i
	}
	if n := len(s.items); n == cap(s.items) {
		// Append would leave up to half of the room unused.
		s.items = append(make([]T, 0, n+n/4+8), s.items...)
	}
	s.items = append(s.items, item)
	return uint32(len(s.items) - 1)
}

func (s *shelf[T]) remove(i uint32) { s.free = append(s.free, i) }
