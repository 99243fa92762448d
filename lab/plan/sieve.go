package plan

import (
	"math/bits"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// sieve has three bits of one word set for each IP address that has an owner. It fits in the
// processor's cache, as a large plan's Directory does not, and settles 24 in
// 25 of the dead addresses that attackers invent.
type sieve []uint64

func newSieve(nodes []Node, fakes []Fake) sieve {
	s := make(sieve, (len(nodes)+len(fakes))/8+1)
	add := func(h prefix.Host) {
		word, mask := s.locate(h)
		*word |= mask
	}
	for i := range nodes {
		add(nodes[i].Addr)
	}
	for i := range fakes {
		add(fakes[i].Addr)
	}
	return s
}

func (s sieve) locate(h prefix.Host) (word *uint64, mask uint64) {
	i, rest := bits.Mul64((h.Hi*odd^h.Lo)*odd, uint64(len(s)))
	return &s[i], 1<<(rest>>58) | 1<<(rest>>52%64) | 1<<(rest>>46%64)
}

func (s sieve) mayHave(h prefix.Host) bool {
	word, mask := s.locate(h)
	return *word&mask == mask
}
