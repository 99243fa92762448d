package learn

import (
	"slices"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

const (
	// savedPings a second find a way in within seconds, even if one saved host in ten is left.
	savedPings = 8
	// lostRoom hosts are kept from prefixes that went silent. While the node lacks prefixes,
	// each is tried once in lostOdds seconds, up to one a second; otherwise only one of them is.
	lostRoom = 128
	lostOdds = 20
)

// past holds hosts that once answered. They are ways back that need no seed.
//
// A disk may be old, dead or poisoned, and every dead prefix in the memory slows the
// proof. So saved hosts are kept apart, and a disk costs a few pings a second at worst.
type past struct {
	// saved is the disk, until the node has settled, and next its host to try next.
	saved []prefix.Host
	next  int
	// savedPrefixes counts the disk's prefixes.
	savedPrefixes int
	// outgrown is set once the node has served, and so has a better memory to save.
	outgrown bool
	lost     []prefix.Host
}

func newPast(x *exchange.Exchange, saved []prefix.Host) past {
	var p past
	prefixes := map[prefix.Key]bool{}
	for _, host := range saved {
		if x.Rules.Admits(host) {
			p.saved = append(p.saved, host)
			prefixes[x.Rules.Of(host)] = true
		}
	}
	p.savedPrefixes = len(prefixes)
	// Attackers are found first, and so would lead the file.
	x.Random.Shuffle(len(p.saved), func(i, j int) { p.saved[i], p.saved[j] = p.saved[j], p.saved[i] })
	return p
}

// Saved returns the hosts of the earlier run, and the number of their prefixes, until the node has served.
func (l *Learner) Saved() (hosts []prefix.Host, prefixes int) {
	if l.past.outgrown {
		return nil, 0
	}
	return l.past.saved, l.past.savedPrefixes
}

// recallSaved pings the next saved hosts, unless they are known by now. It goes on for
// a while after the node serves, or groups that restart together might never meet.
func (l *Learner) recallSaved() {
	p := &l.past
	if l.settled() {
		p.saved = nil
	}
	for range min(savedPings, len(p.saved)) {
		host := p.saved[p.next]
		p.next = (p.next + 1) % len(p.saved)
		if l.x.Admits(host) && l.novelty(host) != memory.Known {
			l.ping(host, exchange.Once, func(*exchange.Contact) {})
		}
	}
}

// NoteLost keeps a host that was its prefix's best. While the node lacks prefixes
// the list stands still, so that it still names the other side after a long split.
func (l *Learner) NoteLost(host prefix.Host) {
	p := &l.past
	switch {
	case slices.Contains(p.lost, host):
	case len(p.lost) < lostRoom:
		p.lost = append(p.lost, host)
	case l.need.Met:
		p.lost[l.x.Random.IntN(lostRoom)] = host
	}
}

// recallLost pings a lost host, which may be only a name that liars gave.
func (l *Learner) recallLost() {
	lost := l.past.lost
	tried := len(lost)
	if l.need.Met {
		tried = min(tried, 1)
	}
	if l.x.Random.IntN(lostOdds) >= tried {
		return
	}
	l.ping(lost[l.x.Random.IntN(len(lost))], exchange.Twice, func(*exchange.Contact) {})
}
