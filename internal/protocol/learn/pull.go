package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// Attackers have live hosts to spare as bait, so hosts that are not news take a ping for each
	// hostsPerPing, and all must answer. However liars mix a list, it then adds under 8 dead hosts
	// on average, and draws clear them faster than that. MostHosts keeps a crawl's pings few.
	hostsPerPing = 24
	mostHosts    = (forgivingPings - 1) * hostsPerPing
	// A list that takes over slowList to come shows a poor link, over which
	// few honest lists would pass with the usual two tries of each ping.
	slowList = 1500 * time.Millisecond
	// A node is near its floor under nearFloor times it. Silent attackers leave at most 1.125.
	nearFloor = 1.15
	// mostSalvaged is more news than a gossip list has even then.
	mostSalvaged = 128
)

// list is a peer's reply to a pull.
type list struct {
	hosts []prefix.Host
	// caughtUp is the peer's claim that it serves and knows the network.
	caughtUp bool
	slow     bool
}

// pull asks a peer for the hosts that it has just heard from. Report hears
// SeedCrawling if a list comes, and in any case one other state.
func (l *Learner) pull(peer exchange.Contact, tries exchange.Tries, report func(SeedState)) {
	flags := wire.Long | l.self.PullFlags(peer)
	// After the crawl, gossip brings the last prefixes six times as fast with a crawl's lists.
	if l.wantsLongLists() {
		flags |= wire.Crawl
	}
	asked := l.x.Now()
	l.x.Ask(exchange.Request{Kind: wire.Pull, To: peer.Host, Cookie: peer.Cookie, Flags: flags, Tries: tries, Done: func(r *exchange.Reply) {
		if r == nil {
			report(SeedSilent)
			return
		}
		report(SeedCrawling)
		l.take(list{
			hosts:    r.Tips.AppendHosts(make([]prefix.Host, 0, wire.MaxPacked)),
			caughtUp: r.Flags&wire.CatchingUp == 0,
			slow:     l.x.Now()-asked > slowList,
		}, report)
	}})
}

// take audits a list. Its news is audited apart from its other hosts, of which
// attackers have as many as they like.
func (l *Learner) take(got list, report func(SeedState)) {
	news, others := l.sift(got.hosts)
	others = l.pick(others, mostHosts)
	l.audit(others, spotCheck{pings: (len(others) + hostsPerPing - 1) / hostsPerPing}, func(verdict) {})

	check := spotCheck{pings: min(1+len(news)/newsPerPing, mostPings)}
	check.forgiven = check.pings / forgivingPings
	if got.slow {
		check.tries = exchange.Insist
	}
	// A node that knows only its seeds may get no other list, so a failed audit must not lose all of this one.
	if l.memory.Len() <= len(l.seeds) {
		for _, host := range l.pick(news, mostPings) {
			l.NoteLost(host)
		}
	}
	listed, caughtUp := len(got.hosts), got.caughtUp
	l.audit(news, check, func(v verdict) {
		l.crawl.follow(l.x.Now(), v, listed, caughtUp)
		switch {
		case !v.passed:
			l.salvage(news)
			report(SeedUnreliable)
		case caughtUp:
			report(SeedDone)
		default:
			report(SeedCatchingUp)
		}
	})
}

// salvage pings each host of a list that has failed its audit, if the node can't spare a prefix.
//
// Honest lists name attackers too. To a node at which those are silent they are always
// news, so every audit fails, and the honest prefixes beside them would never get in.
func (l *Learner) salvage(news []prefix.Host) {
	live := l.need.Answering * l.memory.Population()
	if !l.need.Serving || l.crawling() || live >= nearFloor*l.need.Prefixes {
		return
	}
	for _, host := range l.pick(news, mostSalvaged) {
		l.ping(host, exchange.Once, func(*exchange.Contact) {})
	}
}
