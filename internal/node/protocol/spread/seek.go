package spread

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A file can leave a node with nobody to draw, as when it changes the address family that counts. The cure must reach it all
// the same. So a node that refuses also compares files with its seeds and its former peers, whether or not they count.
const (
	// Seeds are few, and a whole network may halt at once, so each node asks them seldom.
	seedGap, formerGap = 10 * time.Second, 2 * time.Second
	// maxFormer bounds the former peers.
	maxFormer = 128
)

// seeking is what a Spreader needs for that.
type seeking struct {
	former             []prefix.Host
	seedDue, formerDue time.Duration
}

// KeepFormer notes peers that the node will no longer draw, beside the latest that it has.
func (s *Spreader) KeepFormer(hosts []prefix.Host) {
	former := append(s.seeking.former, hosts[:min(len(hosts), maxFormer)]...)
	s.seeking.former = former[max(0, len(former)-maxFormer):]
}

// Seek is called at each step of a node that refuses. Routes are the families that its host can send to.
func (s *Spreader) Seek(seeds func() []prefix.Host, routes prefix.Family) {
	seekAmong := func(due *time.Duration, gap time.Duration, hosts func() []prefix.Host) {
		if s.idle() || s.x.Now() < *due {
			return
		}
		*due = s.x.Now() + gap
		var usable []prefix.Host
		for _, host := range hosts() {
			if s.x.Rules.Admits(host) && host.Family()&routes != 0 {
				usable = append(usable, host)
			}
		}
		if usable != nil {
			s.call(usable[s.x.Random.IntN(len(usable))])
		}
	}
	seekAmong(&s.seeking.seedDue, seedGap, seeds)
	seekAmong(&s.seeking.formerDue, formerGap, func() []prefix.Host { return s.seeking.former })
}

// call first gets a host's cookie, without which it would follow no offer. The census hears nothing of it, since the host was not drawn.
func (s *Spreader) call(host prefix.Host) {
	body := wire.FetchBody{Rank: s.rank}
	s.x.Ask(exchange.Request{Kind: wire.Fetch, To: host, Flags: s.rank.Flags(), Body: body.Marshal(), Aside: true, Done: func(r *exchange.Reply) {
		if r != nil {
			s.compare(r.Contact, func(time.Duration, Reading) {})
		}
	}})
}
