package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// spare is a winner on standby that was passed over. While its seat would have
// lasted, it fills up rounds that would otherwise be refused.
type spare struct {
	exchange.Reply
	from time.Duration
}

// reserve keeps a winner as a spare. There are no more of those than of slots.
func (v *View) reserve(r *exchange.Reply, from, until time.Duration) {
	v.spares = slices.DeleteFunc(v.spares, func(s spare) bool { return s.Peer.Until <= v.x.Now() })
	if len(v.spares) < len(v.slots) {
		s := spare{*r, from}
		s.Peer.Until = until
		v.spares = append(v.spares, s)
	}
}

func (s *spare) sits(now time.Duration) bool { return s.from <= now && now < s.Peer.Until }

// sparesFor returns random spares of other prefixes, as far as a round is short of need.
func (v *View) sparesFor(now time.Duration, r *round, need int) (peers []*Peer) {
	if r.size >= need || len(v.spares) == 0 {
		return nil
	}
	taken := map[prefix.Key]bool{}
	for _, i := range r.picked[:r.size] {
		taken[v.slots[i].holder.Prefix] = true
	}
	for _, i := range v.x.Random.Perm(len(v.spares)) {
		if s := &v.spares[i]; len(taken) < need && s.sits(now) && !taken[s.Peer.Prefix] {
			taken[s.Peer.Prefix] = true
			peers = append(peers, &s.Peer)
		}
	}
	return peers
}
