package plan

import (
	"math/bits"

	"github.com/tessellate/peersample/internal/prefix"
)

// sieve has a bit set for each IP address that has an owner. It fits in the
// processor's cache, as a large plan's Directory does not, and settles nine in
// ten of the dead addresses that attackers invent.
type sieve []uint64

func newSieve(nodes []Node, fakes []Fake) sieve {
	s := make(sieve, (len(nodes)+len(fakes))/8+1)
	add := func(h prefix.Host) {
		word, bit := s.locate(h)
		*word |= bit
	}
	for i := range nodes {
		add(nodes[i].Addr)
	}
	for i := range fakes {
		add(fakes[i].Addr)
	}
	return s
}

func (s sieve) locate(h prefix.Host) (word *uint64, bit uint64) {
	i, _ := bits.Mul64((h.Hi*odd^h.Lo)*odd, uint64(64*len(s)))
	return &s[i/64], 1 << (i % 64)
}

func (s sieve) mayHave(h prefix.Host) bool {
	word, bit := s.locate(h)
	return *word&bit != 0
}
