package view

import (
	"math/bits"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// goldenRatio spreads neighbouring prefixes over a round's table.
const goldenRatio = 0x9e3779b97f4a7c15

// round collects peers, with no prefix twice. Keys play no part: attackers
// have one for each address, so any rule about keys would cost only honest hosts.
type round struct {
	peers []*Peer
	// It is to have size peers, and at most perAS of any AS.
	size, perAS int
	// table has the peers' prefixes, open-addressed. With a Go map, a round takes half as long again.
	table []prefix.Key
	// picks counts the seats that were offered or that filled it up, and clumps those of them that each earlier round had.
	offered []seat
	picks   int
	clumps  [64]uint16
	// lostStandby is set once it has had no room for a peer on standby.
	lostStandby bool
}

// begin empties the round.
func (r *round) begin(size, perAS int) {
	places := 2 << bits.Len(uint(size))
	*r = round{peers: r.peers[:0], offered: r.offered[:0], size: size, perAS: perAS, table: slices.Grow(r.table[:0], places)[:places]}
	clear(r.table)
}

func (r *round) lacks() int { return r.size - len(r.peers) }

// offer adds the holder of a seat that was picked. Prefixes on standby hold few seats, so they would gain
// by standing in for the repeats of others. They don't, unless they are so many that they have repeats too.
func (r *round) offer(picked seat, s *slot) {
	r.offered = append(r.offered, picked)
	standby := s.flags&wire.Standby != 0
	if r.picks++; standby && r.picks > r.size && !r.lostStandby {
		return
	}
	if !r.add(&s.holder) && standby {
		r.lostStandby = true
	}
}

// add takes a peer, unless the round has its prefix or enough of its AS.
func (r *round) add(p *Peer) (taken bool) {
	mask := uint64(len(r.table) - 1)
	at := uint64(p.Prefix) * goldenRatio >> bits.LeadingZeros64(mask)
	for r.table[at] != 0 && r.table[at] != p.Prefix {
		at = (at + 1) & mask
	}
	if taken = r.table[at] == 0 && r.hasRoomFor(p); taken {
		r.table[at], r.peers = p.Prefix, append(r.peers, p)
	}
	return taken
}

func (r *round) hasRoomFor(p *Peer) bool {
	if p.AS == 0 {
		return true
	}
	same := 0
	for _, other := range r.peers {
		if other.AS == p.AS {
			same++
		}
	}
	return same < r.perAS
}
