package view

import "github.com/tessellate/peersample/internal/prefix"

// Cookie returns what proves the node's address to a peer of the round that was just dealt.
func (v *View) Cookie(peer *Peer) uint64 {
	for i := range v.slots {
		if s := &v.slots[i]; &s.holder == peer {
			return s.contact.Cookie
		}
	}
	return 0
}

// KeepCookie replaces a holder's cookie with a newer one.
func (v *View) KeepCookie(holder prefix.Host, cookie uint64) {
	for i := range v.slots {
		if s := &v.slots[i]; s.holder.Host == holder {
			s.contact.Cookie = cookie
		}
	}
}
