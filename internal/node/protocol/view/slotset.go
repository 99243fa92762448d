package view

import "math/rand/v2"

// slotSet is a set of slots, from which a random one can be had at once.
type slotSet struct {
	members []uint16
	// places has each member's place among them, by its slot.
	places []uint16
	bits   slotBits
}

func (s *slotSet) len() int { return len(s.members) }

func (s *slotSet) add(i uint16) {
	for len(s.places) <= int(i) {
		s.places = append(s.places, 0)
	}
	s.places[i], s.members = uint16(len(s.members)), append(s.members, i)
	s.bits.add(i)
}

func (s *slotSet) remove(i uint16) {
	last := len(s.members) - 1
	moved := s.members[last]
	s.members[s.places[i]], s.places[moved] = moved, s.places[i]
	s.members = s.members[:last]
	s.bits.remove(i)
}

// pick returns a random member. There must be one.
func (s *slotSet) pick(random *rand.Rand) uint16 { return s.members[random.IntN(len(s.members))] }

// slotBits is a set of slots that takes a bit for each. A user's is so compared with the view's in a few words.
type slotBits []uint64

func (b slotBits) word(k int) uint64 {
	if k < len(b) {
		return b[k]
	}
	return 0
}

func (b slotBits) has(i uint16) bool { return b.word(int(i/64))>>(i%64)&1 != 0 }

func (b *slotBits) add(i uint16) {
	for len(*b) <= int(i/64) {
		*b = append(*b, 0)
	}
	(*b)[i/64] |= 1 << (i % 64)
}

func (b slotBits) remove(i uint16) {
	if b.has(i) {
		b[i/64] &^= 1 << (i % 64)
	}
}
