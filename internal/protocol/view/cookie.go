package view

import "github.com/tessellate/peersample/internal/protocol/prefix"

// Cookie returns what proves the node's address to a peer of the round that was just dealt.
func (v *View) Cookie(peer *Peer) uint64 {
	for _, s := range v.seatsOf(peer.Prefix) {
		if &s.holder == peer {
			return s.cookie
		}
	}
	for i := range v.spares {
		if s := &v.spares[i]; &s.Peer == peer {
			return s.Cookie
		}
	}
	return 0
}

// KeepCookie replaces a peer's cookie with a newer one, wherever it is seated or waits to be.
func (v *View) KeepCookie(peer prefix.Host, cookie uint64) {
	for i := range v.slots {
		s := v.slots[i]
		if s.holder.Host == peer {
			s.cookie = cookie
		}
		if next := s.successor(); next != nil && next.Host == peer {
			next.Cookie = cookie
		}
	}
}
