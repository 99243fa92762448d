package view

import "github.com/tessellate/peersample/internal/node/protocol/prefix"

// KeepCookie replaces a peer's cookie with a newer one, wherever it is seated or waits to be.
func (v *View) KeepCookie(peer prefix.Host, cookie uint64) {
	for i := range v.slots {
		s := v.slots[i]
		if s.holder.Host == peer {
			s.holder.Cookie = cookie
		}
		if next := s.successor(); next != nil && next.Host == peer {
			next.Cookie = cookie
		}
	}
}
