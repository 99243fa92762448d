package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
)

// spare is a winner on standby that was passed over. While its seat would have
// lasted, it fills up rounds that would otherwise be refused.
type spare struct {
	exchange.Reply
	from time.Duration
}

// reserve keeps a winner as a spare. There are no more of those than of standing slots. Only
// a part of them may be waiting, or under a high demand all would begin together, and end before the next begin.
func (v *View) reserve(r *exchange.Reply, from, until time.Duration) {
	v.spares = slices.DeleteFunc(v.spares, func(s spare) bool { return s.Peer.Until <= v.x.Now() })
	waiting := 0
	for i := len(v.spares) - 1; i >= 0 && v.spares[i].from > v.x.Now(); i-- {
		waiting++
	}
	if len(v.spares) < standingSlots && waiting < standingSlots/5 {
		s := spare{*r, from}
		s.Peer.Until, s.Peer.Cookie = until, r.Cookie
		v.spares = append(v.spares, s)
	}
}

// dropSpares drops those of a span, in which attackers may have been all that answered.
func (v *View) dropSpares(from, to time.Duration) {
	v.spares = slices.DeleteFunc(v.spares, func(s spare) bool { return from <= s.Peer.Challenged && s.Peer.Challenged < to })
}

func (s *spare) sits(now time.Duration) bool { return s.from <= now && now < s.Peer.Until }

// addSpares adds random spares, as far as a round is short of need. They have no rests.
func (v *View) addSpares(now time.Duration, r *round, need int) {
	if len(r.peers) >= need || len(v.spares) == 0 {
		return
	}
	for _, i := range v.x.Random.Perm(len(v.spares)) {
		if s := &v.spares[i]; len(r.peers) < need && s.sits(now) && r.add(&s.Peer) {
			r.tooSoon++
		}
	}
}
