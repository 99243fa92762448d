package view

import "slices"

// round collects peers, with no prefix or key twice.
type round struct {
	peers, spare []*Peer
	// Most peers are cleared by these two sieves without a search.
	prefixes, keys sieve
}

func (r *round) reset(buf []*Peer) { *r = round{peers: buf[:0], spare: r.spare} }

// add reports whether the peer was taken.
func (r *round) add(p *Peer) bool {
	prefixSeen := r.prefixes.add(uint64(p.Prefix) * 0x9e3779b97f4a7c15 >> 52)
	keySeen := r.keys.add(uint64(p.Key[0])<<8 | uint64(p.Key[1]))
	if (prefixSeen || keySeen) && slices.ContainsFunc(r.peers, func(q *Peer) bool { return q.Prefix == p.Prefix || q.Key == p.Key }) {
		return false
	}
	r.peers = append(r.peers, p)
	return true
}

type sieve [64]uint64

// add sets the bit for a hash, and reports whether it was set before.
func (s *sieve) add(hash uint64) bool {
	word, bit := &s[hash/64%64], uint64(1)<<(hash%64)
	seen := *word&bit != 0
	*word |= bit
	return seen
}
