package learn

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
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
	// Attackers want their own lists to be the only ones, and may hold honest ones up. So a list is waited for until longestList.
	longestList = 6 * time.Second
)

// list is a peer's reply to a pull.
type list struct {
	sender prefix.Host
	// caughtUp is the peer's claim that it serves and knows the network.
	caughtUp bool
	slow     bool
	// forKeepers says that it asked for hosts of all sectors.
	forKeepers bool
}

// pull asks a peer for the hosts that it has just heard from. Report hears
// SeedCrawling if a list comes, and in any case one other state.
func (l *Learner) pull(peer exchange.Contact, tries exchange.Tries, report func(SeedState)) {
	var flags wire.Flags
	if !l.need.Met {
		flags = wire.Crawl | wire.Sector
	}
	l.pullFor(peer, flags, tries, report)
}

// pullFor is pull for the kind of list that the flags name.
func (l *Learner) pullFor(peer exchange.Contact, flags wire.Flags, tries exchange.Tries, report func(SeedState)) {
	if l.self.SparesStrangers(l.need.Prefixes) {
		report(SeedSilent)
		return
	}
	flags |= wire.Long | l.self.PullFlags(peer)
	asked := l.x.Now()
	l.x.Ask(exchange.Request{Kind: wire.Pull, To: peer.Host, Cookie: peer.Cookie, Flags: flags, Tries: tries, Patience: longestList, Done: func(r *exchange.Reply) {
		if r == nil {
			report(SeedSilent)
			return
		}
		report(SeedCrawling)
		l.self.NoteList(r.Flags)
		var room [wire.MaxPacked]prefix.Host
		hosts := r.Tips.AppendHosts(room[:0])
		l.listed(l.familiesOf(hosts))
		l.search(hosts)
		got := list{sender: peer.Host, caughtUp: r.Flags&wire.CatchingUp == 0, slow: l.x.Now()-asked > slowList, forKeepers: flags&(wire.Crawl|wire.Sector) == wire.Crawl}
		l.take(got, l.sift(hosts), report)
	}})
}

// familiesOf returns those of the hosts that the network admits.
func (l *Learner) familiesOf(hosts []prefix.Host) (families prefix.Family) {
	for _, host := range hosts {
		if family := host.Family(); families&family == 0 && l.x.Rules.Admits(host) {
			families |= family
		}
	}
	return families
}

// visit pulls a host that is known only by name. It is pinged first, as a pull is too large to send on hearsay.
func (l *Learner) visit(host prefix.Host, report func(SeedState)) {
	l.ping(host, exchange.Twice, func(peer *exchange.Contact) {
		if peer == nil {
			report(SeedSilent)
			return
		}
		l.pull(*peer, exchange.Twice, report)
	})
}

// take audits a list. Its news is audited apart from its other hosts, of which
// attackers have as many as they like.
func (l *Learner) take(got list, s sifted, report func(SeedState)) {
	l.auditOthers(s.others)

	news := s.news
	l.launch.noteList(got.caughtUp)
	l.senders.note(got.caughtUp)
	if got.caughtUp && !l.disk.taken {
		l.payAhead()
	}
	if got.forKeepers && got.caughtUp && !l.hasServed {
		// Keepers are sought while the audit runs.
		for _, host := range l.pick(news, len(news)) {
			l.sectors[l.sectorOf(host)].noteLatest(host)
		}
	}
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
	state, sector := SeedCatchingUp, &l.sectors[l.sectorOf(got.sender)]
	if got.caughtUp {
		state = SeedDone
	}
	// The last news is mostly hosts that have left, so it says nothing of the sender, and nobody waits for its audit.
	if float64(len(news)) <= grownShare*float64(sector.size) {
		report(state)
		report = func(SeedState) {}
	}
	l.audit(news, check, func(passed bool) {
		if passed && !l.isShort(sector) {
			clear(sector.latest[:]) // or the sender would choose who checks it
		}
		if !passed {
			state = SeedUnreliable
		} else if got.caughtUp && len(news) > fewPrefixes {
			l.crawl.credit += leastLanes
		}
		report(state)
	})
}

// auditOthers audits each capped AS apart. A cloud has thousands of live prefixes that count for
// next to nothing, and they must not be bait for dead addresses elsewhere, which count in full.
func (l *Learner) auditOthers(others []prefix.Host) {
	slices.SortStableFunc(others, func(a, b prefix.Host) int { return cmp.Compare(l.memory.CappedAS(a), l.memory.CappedAS(b)) })
	for len(others) > 0 {
		count, as := 1, l.memory.CappedAS(others[0])
		for count < len(others) && l.memory.CappedAS(others[count]) == as {
			count++
		}
		l.audit(others[:count], spotCheck{pings: (count + hostsPerPing - 1) / hostsPerPing}, func(bool) {})
		others = others[count:]
	}
}
