// Package view holds the slots: how each ranks its candidates, who sits in it,
// and how rounds are dealt from them.
package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

// View is a fixed number of slots.
type View struct {
	// prefixes repeats each holder's prefix, to be scanned cheaply.
	prefixes []prefix.Key
	holders  []Peer
	turns    []turn
	// serviceKeys repeats each holder's service key as a string, which any number
	// of rounds can share. It is nil until a holder has one.
	serviceKeys []string
	// guests are in the order of their turns, and stay until their slot is reseated.
	guests []guest
	cursor int
	// picked is the round being dealt, as slot numbers.
	picked    []int
	counted   []*Peer
	dealtKeys []string
}

// turn says who gets a slot's next sample.
type turn struct {
	holderServed, hasGuests bool
}

type guest struct {
	Peer
	serviceKey string
	slot       int
	served     bool
}

// New returns a view of empty slots.
func New(slots int) *View {
	return &View{
		prefixes: make([]prefix.Key, slots),
		holders:  make([]Peer, slots),
		turns:    make([]turn, slots),
	}
}

// Seat puts a verified peer in a slot. The zero Peer empties it.
func (v *View) Seat(slot int, p *Peer) {
	if v.turns[slot].hasGuests {
		v.guests = slices.DeleteFunc(v.guests, func(g guest) bool { return g.slot == slot })
	}
	v.holders[slot], v.prefixes[slot], v.turns[slot] = *p, p.Prefix, turn{}
	if v.serviceKeys == nil && p.ServiceKeyLen > 0 {
		v.serviceKeys = make([]string, len(v.holders))
	}
	if v.serviceKeys != nil {
		v.serviceKeys[slot] = p.keyString()
	}
}

// SeatGuest lends one sample of a slot to another verified host of the holder's
// prefix. The holder keeps its first, so that no crowd of guests can shut it out.
// A spare guest comes after all others. The caller bounds the guests of a tenure.
func (v *View) SeatGuest(slot int, p *Peer, spare bool) {
	if p.Prefix != v.prefixes[slot] {
		return
	}
	at := 0
	if spare {
		at = len(v.guests)
	}
	v.guests, v.turns[slot].hasGuests = slices.Insert(v.guests, at, guest{Peer: *p, serviceKey: p.keyString(), slot: slot}), true
}

// nextGuest returns the guest whose turn it is in a slot, or nil.
func (v *View) nextGuest(now time.Duration, slot int) *guest {
	if t := v.turns[slot]; t.hasGuests && t.holderServed {
		for i := range v.guests {
			if g := &v.guests[i]; g.slot == slot && !g.served && g.fresh(now) {
				return g
			}
		}
	}
	return nil
}

// Holder returns the peer in a slot, or nil if there is none that may be returned.
func (v *View) Holder(now time.Duration, slot int) *Peer {
	if p := &v.holders[slot]; p.fresh(now) {
		return p
	}
	return nil
}

// Find returns a slot that the prefix holds, or -1.
func (v *View) Find(key prefix.Key) int { return slices.Index(v.prefixes, key) }

// Distinct counts the prefixes that a round could hold, up to limit.
func (v *View) Distinct(now time.Duration, limit int) int {
	v.counted = v.pick(now, limit, v.counted[:0])
	return len(v.counted)
}

// Deal returns count peers in buf, and how many of them are distinct. If the
// view holds fewer than need distinct prefixes, it returns no peers, and their number.
//
// Slots are dealt in rotation, so every seating is worth the same number of
// samples, and successive rounds share no slot for as long as possible.
func (v *View) Deal(now time.Duration, count, need int, buf []*Peer) (peers []*Peer, distinct int) {
	peers = v.pick(now, max(count, need), buf[:0])
	if len(peers) < max(need, 1) {
		return nil, len(peers)
	}
	distinct = min(count, len(peers))
	peers = peers[:distinct]
	v.dealtKeys = slices.Grow(v.dealtKeys[:0], distinct)[:distinct]
	for i, slot := range v.picked[:distinct] {
		if g := v.nextGuest(now, slot); g != nil {
			g.served, v.dealtKeys[i] = true, g.serviceKey
		} else if v.serviceKeys != nil {
			v.dealtKeys[i] = v.serviceKeys[slot]
		} else {
			v.dealtKeys[i] = ""
		}
		v.turns[slot].holderServed = true
	}
	v.cursor = (v.picked[distinct-1] + 1) % len(v.holders)
	for i := 0; len(peers) < count; i++ {
		peers = append(peers, peers[i])
	}
	return peers, distinct
}

// DealtKeys returns the service keys of the last round's distinct peers. The
// next Deal overwrites the slice.
func (v *View) DealtKeys() []string { return v.dealtKeys }

// pick collects up to limit peers from the cursor on, with no prefix or key twice.
func (v *View) pick(now time.Duration, limit int, peers []*Peer) []*Peer {
	// Most peers are cleared by these two sieves without a search.
	var prefixes, keys sieve
	v.picked = v.picked[:0]
	slot := v.cursor
	for range v.holders {
		p := &v.holders[slot]
		if g := v.nextGuest(now, slot); g != nil {
			p = &g.Peer
		}
		if p.fresh(now) {
			prefixSeen := prefixes.add(uint64(p.Prefix) * 0x9e3779b97f4a7c15 >> 54)
			keySeen := keys.add(uint64(p.Key[0])<<8 | uint64(p.Key[1]))
			if !prefixSeen && !keySeen || !repeats(peers, p) {
				peers, v.picked = append(peers, p), append(v.picked, slot)
				if len(peers) == limit {
					break
				}
			}
		}
		if slot++; slot == len(v.holders) {
			slot = 0
		}
	}
	return peers
}

func repeats(peers []*Peer, p *Peer) bool {
	for _, q := range peers {
		if q.Prefix == p.Prefix || q.Key == p.Key {
			return true
		}
	}
	return false
}

type sieve [16]uint64

// add sets the bit for a hash, and reports whether it was set before.
func (s *sieve) add(hash uint64) bool {
	word, bit := &s[hash/64%16], uint64(1)<<(hash%64)
	seen := *word&bit != 0
	*word |= bit
	return seen
}
