package peersample

import (
	"slices"

	"github.com/tessellate/peersample/internal/host/driver"
	"github.com/tessellate/peersample/internal/host/unseen"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// maxRecent is about the peers of a view. A hand has come round again after so many, so nothing older is worth taking back.
const maxRecent = 512

// recentRounds takes back the rounds of a stream that its reader has dropped, as [WhenDue] does for a slow
// loop. Otherwise the loop would go through the view, and meet its peers again, in fewer of the rounds that it sees.
type recentRounds struct {
	dropped *unseen.List
	// rounds are oldest first, and have so many peers together.
	rounds [][]seated
	peers  int
}

// seated is who held a seat when it was dealt.
type seated struct {
	seat *core.Peer
	id   ID
	// host tells holders apart, since they can choose to have one ID.
	host prefix.Host
}

// keep is called while a round is dealt, with its distinct peers.
func (r *recentRounds) keep(peers []*core.Peer) {
	if r.dropped == nil {
		return
	}
	round := make([]seated, len(peers))
	for i, p := range peers {
		round[i] = seated{p, ID(p.Key), p.Host}
	}
	r.rounds, r.peers = append(r.rounds, round), r.peers+len(round)
	for r.peers > maxRecent {
		r.remove(0)
	}
}

func (r *recentRounds) remove(i int) {
	r.peers -= len(r.rounds[i])
	r.rounds = slices.Delete(r.rounds, i, i+1)
}

// takeBack undoes the deals of the rounds that have been dropped since its last call.
func (r *recentRounds) takeBack(d *driver.Driver, hand *core.Client) {
	for _, name := range r.dropped.Take() {
		i := slices.IndexFunc(r.rounds, func(round []seated) bool {
			return unseen.Name(round, len(round), func(s seated) [32]byte { return s.id }) == name
		})
		if i < 0 {
			continue
		}
		d.Do(func(c *core.Core, _ core.Instant) {
			seats := make([]*core.Peer, len(r.rounds[i]))
			for j, s := range r.rounds[i] {
				if s.seat.Host == s.host { // a later holder may have been seen
					seats[j] = s.seat
				}
			}
			c.TakeBack(hand, seats)
		})
		r.remove(i)
	}
}
