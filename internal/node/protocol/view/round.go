package view

import (
	"math/bits"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// goldenRatio spreads neighbouring prefixes over a round's table.
const goldenRatio = 0x9e3779b97f4a7c15

// A round takes at most sharedPercent of its peers from any earlier one. That keeps it within half, though a prefix or
// two come again by chance, in other seats. It may always take fewShared, or a small round would find no seat that fits.
const sharedPercent, fewShared = 40, 4

// mostPicks for each of its peers bound the seats that a round spends in vain. Only a round
// that holds nearly every prefix of the view needs more, and it has little left to choose.
const mostPicks = 3

// round collects peers, with no prefix twice. Keys play no part: attackers
// have one for each address, so any rule about keys would cost only honest hosts.
type round struct {
	peers []*Peer
	// It is to have size peers.
	size     int
	portions portions
	// table has the peers' prefixes, open-addressed. With a Go map, a round takes half as long again.
	table []prefix.Key
	// picks counts the seats that were offered.
	picks int
	// shared counts the peers that each earlier round had, by its number, and tooSoon is that of Dealt.
	shared  [256]uint16
	tooSoon int
}

// begin empties the round.
func (r *round) begin(size int) {
	places := 2 << bits.Len(uint(size))
	*r = round{peers: r.peers[:0], size: size, portions: r.portions, table: slices.Grow(r.table[:0], places)[:places]}
	clear(r.table)
}

func (r *round) lacks() int { return r.size - len(r.peers) }

// exhausted reports whether the round has had all its picks, and now takes any seat that it can.
func (r *round) exhausted() bool { return r.picks >= mostPicks*r.size }

// fits reports whether the round has room for one more peer of each of these earlier ones.
func (r *round) fits(p past) bool {
	most := uint16(max(r.size*sharedPercent/100, fewShared))
	for _, earlier := range p {
		if earlier == 0 {
			break
		}
		if r.shared[earlier] >= most {
			return r.exhausted()
		}
	}
	return true
}

// offer adds the holder of a seat that was picked, and reports whether the seat is spent.
func (r *round) offer(s *slot, p past, tooSoon bool) (spent bool) {
	exhausted := r.exhausted()
	if r.picks++; !r.add(&s.holder) {
		return !exhausted
	}
	for _, earlier := range p {
		if earlier == 0 {
			break
		}
		r.shared[earlier]++
	}
	if tooSoon {
		r.tooSoon++
	}
	return true
}

// add takes a peer, unless the round has its prefix or enough of its AS.
func (r *round) add(p *Peer) (taken bool) {
	mask := uint64(len(r.table) - 1)
	at := uint64(p.Prefix) * goldenRatio >> bits.LeadingZeros64(mask)
	for r.table[at] != 0 && r.table[at] != p.Prefix {
		at = (at + 1) & mask
	}
	if taken = r.table[at] == 0 && r.portions.take(p); taken {
		r.table[at], r.peers = p.Prefix, append(r.peers, p)
	}
	return taken
}
