package learn

import (
	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// An audit of news has one ping, and another for each newsPerPing, up to mostPings. Those
	// who answer are passed on, so this also sets how fast a new prefix gets known.
	newsPerPing = 5
	mostPings   = 8
	// From forgivingPings on, one may go unanswered, or long lists would seldom pass over a poor link.
	forgivingPings = 5
)

// spotCheck says how many hosts an audit pings, and how many of those may be silent.
type spotCheck struct {
	pings, forgiven int
	tries           exchange.Tries
}

// audit is the only way by which hearsay enters the memory. It remembers all the
// hosts if a random few of them answer, and calls done once.
//
// An attacker wants to fill the memory with dead addresses, so that draws are wasted.
func (l *Learner) audit(hosts []prefix.Host, check spotCheck, done func(passed bool)) {
	if len(hosts) == 0 || check.pings == 0 {
		l.admit(hosts)
		done(true)
		return
	}
	sample := l.pick(hosts, check.pings)
	answered, silent := 0, 0
	judge := func(peer *exchange.Contact) {
		if peer == nil {
			silent++
			if silent == check.forgiven+1 {
				l.x.Counters.RejectedReplies++
				done(false)
			}
			return
		}
		if answered++; answered == len(sample)-check.forgiven {
			l.admit(hosts)
			done(true)
		}
	}
	for _, host := range sample {
		l.silent.pinged(l.x.Now(), host)
		l.ping(host, check.tries, judge)
	}
}

// admit remembers hosts.
func (l *Learner) admit(hosts []prefix.Host) {
	l.warmFor(len(hosts))
	if len(l.sectors) > 1 && !l.need.Met {
		// In the order of the list, its sender would choose each sector's latest host.
		l.pick(hosts, len(hosts))
	}
	for _, host := range hosts {
		key := l.x.Rules.Of(host)
		novelty := l.memory.Hear(key, host)
		l.noteGain(host, novelty)
		if novelty == memory.FreePlace {
			l.crawl.moved++
		}
		if novelty == memory.NewPrefix || novelty == memory.FreePlace && l.wantsHost(key, host) {
			l.confirm(host)
		}
	}
}

// pick returns up to count random hosts, and reorders the others.
func (l *Learner) pick(hosts []prefix.Host, count int) []prefix.Host {
	count = min(count, len(hosts))
	for i := range count {
		j := i + l.x.Random.IntN(len(hosts)-i)
		hosts[i], hosts[j] = hosts[j], hosts[i]
	}
	return hosts[:count]
}
