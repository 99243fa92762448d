package poll

import (
	"encoding/binary"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// askedChains keeps a chain to 16 ballots when all places are taken, and fits in one page.
const askedChains = maxPlaces / 16

// unsettled finds a ballot by its nonce. That is random and the node's own, so it needs no hashing, and no peer can
// lengthen a chain. A Go map takes a voter twice as long, since its caches are cold at each step.
type unsettled [askedChains]*Ballot

// link returns what points to the ballot with a nonce, or else the nil at the end of its chain.
func (u *unsettled) link(nonce wire.Nonce) **Ballot {
	link := &u[binary.LittleEndian.Uint16(nonce[:])%askedChains]
	for *link != nil && (*link).nonce != nonce {
		link = &(*link).next
	}
	return link
}

func (u *unsettled) find(nonce wire.Nonce) *Ballot { return *u.link(nonce) }

func (u *unsettled) add(b *Ballot) { *u.link(b.nonce) = b }

// remove does nothing if the ballot has been removed already.
func (u *unsettled) remove(b *Ballot) {
	if link := u.link(b.nonce); *link == b {
		*link, b.next = b.next, nil
	}
}
