package view

import "github.com/tessellate/peersample/internal/protocol/prefix"

// Regroup gives every peer its prefix under the rules that are now in force. A round tells
// peers apart by that, so one that is held under its old prefix and its new would fill two places.
func (v *View) Regroup() {
	regroup := func(p *Peer) { p.Prefix = v.x.Rules.Of(p.Host) }
	clear(v.seated)
	clear(v.understudies)
	for i := range v.slots {
		s := &v.slots[i]
		if s.holder.Prefix != 0 {
			regroup(&s.holder)
			v.seated[s.holder.Prefix] = uint16(i)
		}
		if next := s.successor(); next != nil {
			regroup(&next.Peer)
		}
		s.rival = prefix.Host{}
	}
	for i := range v.guests {
		regroup(&v.guests[i].reply.Peer)
	}
	for i := range v.spares {
		regroup(&v.spares[i].Peer)
	}
}
