package learn

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// lostRoom hosts are kept from prefixes that went silent, as ways back that need no seed. While the node
	// lacks prefixes, each is tried once in lostOdds seconds, up to one a second; otherwise only one of them is.
	lostRoom = 128
	lostOdds = 20
)

// NoteLost keeps a host that was its prefix's best. While the node lacks prefixes
// the list stands still, so that it still names the other side after a long split.
func (l *Learner) NoteLost(host prefix.Host) {
	switch {
	case slices.Contains(l.lost, host):
	case len(l.lost) < lostRoom:
		l.lost = append(l.lost, host)
	case l.need.Met:
		l.lost[l.x.Random.IntN(lostRoom)] = host
	}
}

// recallLost pings a lost host, which may be only a name that liars gave.
func (l *Learner) recallLost() {
	tried := len(l.lost)
	if l.need.Met {
		tried = min(tried, 1)
	}
	if l.x.Random.IntN(lostOdds) >= tried {
		return
	}
	l.ping(l.lost[l.x.Random.IntN(len(l.lost))], exchange.Twice, func(*exchange.Contact) {})
}
