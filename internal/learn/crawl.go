package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A pull has answerTime to be answered, and its list auditTime to pass, before
	// another peer is asked for the same buckets.
	answerTime = time.Second
	auditTime  = time.Second
	// The crawl has run dry when dryTime has brought no list of which one tip in
	// newsRatio, and over leastNews, was a new prefix.
	dryTime   = 3 * time.Second
	newsRatio = 10
	leastNews = 16
	// gleanTime is how long a node that has begun to serve goes on asking for a long list a second.
	gleanTime = time.Minute

	// A lead is pulled at once if its list was full, and at eagerRate a second if it had eagerNews new prefixes.
	eagerNews = 32
	eagerRate = 6
	fullWorth = wire.MaxPacked
	maxLeads  = 48
)

// crawl fetches the memory in slices, each from another peer.
//
// Attackers are met first, and want to keep the crawl to themselves. But they can't
// fill a slice with live hosts unless they name honest ones. So the crawl turns to
// the peers named in lists that were full and passed their audit.
type crawl struct {
	coverage
	// leads are peers to pull, the most promising first.
	leads []lead
	// pulls bounds what the crawl asks of leads from full slices, and eager of the others.
	pulls, eager limit.Bucket
	// news is when a list last brought much.
	news, nextPull time.Duration
}

type lead struct {
	exchange.Contact
	worth int
}

func newCrawl(now time.Duration) crawl {
	return crawl{coverage: newCoverage(now), pulls: limit.NewBucket(now, eagerRate, 64), eager: limit.NewBucket(now, eagerRate, eagerRate), news: now, nextPull: now}
}

func (c *crawl) addLead(peer exchange.Contact, worth int) {
	if worth == 0 {
		return
	}
	c.leads = slices.DeleteFunc(c.leads, func(l lead) bool { return l.Host == peer.Host })
	at, _ := slices.BinarySearchFunc(c.leads, worth, func(l lead, worth int) int { return worth - l.worth })
	c.leads = slices.Insert(c.leads, at, lead{peer, worth})
	c.leads = c.leads[:min(len(c.leads), maxLeads)]
}

// Learning reports whether the memory is still growing fast, or may be about to.
func (l *Learner) Learning() bool { return l.crawling() || l.stale() }

func (l *Learner) crawling() bool {
	return l.x.Now()-l.crawl.news < dryTime && !l.crawl.complete(l.need.Prefixes)
}

// stuck reports whether the node lacks prefixes and has nobody to tell it of more.
func (l *Learner) stuck() bool { return !l.need.Met && l.x.Now()-l.crawl.news >= dryTime }

func (l *Learner) advanceCrawl() {
	c, now := &l.crawl, l.x.Now()
	if l.settled() && now-c.news >= dryTime {
		c.leads = nil
		return
	}
	for len(c.leads) > 0 && c.leads[0].worth == fullWorth && l.crawling() && c.anyOpen(now, l.need.Prefixes) && c.pulls.Take(now) {
		l.pull(c.takeLead(0))
	}
	// A stuck node's way out may be any of its callers.
	for i := c.firstWithNews(); i >= 0 && (c.leads[i].worth >= eagerNews || l.stuck()) && c.eager.Take(now); i = c.firstWithNews() {
		l.pull(c.takeLead(i))
	}
	if now < c.nextPull {
		return
	}
	if c.nextPull = now + time.Second; !l.need.Serving || !l.mature {
		c.nextPull = now + time.Second/2
	}
	// Leads are few and may all be hostile, so the draws get every other turn.
	peer, ok := l.view.RandomHolder()
	if len(c.leads) > 0 && !l.need.Serving && (!ok || l.x.Random.IntN(2) == 0) {
		peer, ok = c.takeLead(0), true
	}
	if ok {
		l.pull(peer)
	}
}

// firstWithNews returns the position of the best lead that is not from a full slice, or -1.
func (c *crawl) firstWithNews() int {
	return slices.IndexFunc(c.leads, func(l lead) bool { return l.worth < fullWorth })
}

func (c *crawl) takeLead(i int) exchange.Contact {
	peer := c.leads[i].Contact
	c.leads = slices.Delete(c.leads, i, i+1)
	return peer
}

// pull asks a peer for a slice that is missing, or else for the hosts that it has last heard from.
func (l *Learner) pull(peer exchange.Contact) {
	var slice wire.Slice
	if l.crawling() {
		slice = l.crawl.nextSlice(l.x.Now(), l.need.Prefixes, l.pool.Len())
	}
	l.crawl.hold(slice, l.x.Now()+answerTime)
	l.askList(peer, slice, false, func(r *exchange.Reply) {
		if r != nil {
			l.crawl.hold(slice, l.x.Now())
			l.readList(slice, r, nil)
		}
	})
}

func (l *Learner) askList(peer exchange.Contact, slice wire.Slice, insist bool, done func(*exchange.Reply)) {
	flags := wire.Crawl | wire.Long | l.self.PullFlags(peer)
	l.x.Ask(exchange.Request{Kind: wire.Pull, To: peer.Host, Cookie: peer.Cookie, Flags: flags, Slice: slice, Insist: insist, Done: done})
}

// readList takes the reply to askList. Verdict, if set, hears whether its hosts answer.
func (l *Learner) readList(asked wire.Slice, r *exchange.Reply, verdict func(passed bool)) {
	if r.Flags&wire.Sliced == 0 {
		l.readFirstHand(r.Tips, verdict)
	} else {
		l.readSlice(asked, r, verdict)
	}
}

// readSlice takes a part of a peer's memory. Attackers hold only their share of a slice's
// prefixes, and so have few baits: all its news is audited as one.
func (l *Learner) readSlice(asked wire.Slice, r *exchange.Reply, verdict func(bool)) {
	position := func(h prefix.Host) int { return int(Bucket(&l.x.Rules, h) - asked.First) }
	keep := func(h prefix.Host) bool { return position(h) < asked.Width() }
	l.read(r.Tips, keep)
	covered, listed := asked, len(l.tips)
	if r.Flags&wire.More != 0 {
		var named [wire.Buckets]int
		covered.Count = 0
		for _, t := range l.tips {
			at := position(t.host)
			named[at]++
			covered.Count = max(covered.Count, uint16(at))
		}
		listed -= named[covered.Count]
	}
	// size is that of the sender's whole memory, by this part of it.
	size := 0
	if covered.Count > 0 {
		size = listed * wire.Buckets / covered.Width()
	}
	full := size >= l.crawl.fullSize(l.need.Prefixes)
	passed := func(prefixes int) int {
		worth := l.foundNews(prefixes)
		if l.crawl.cover(covered, size); full {
			return fullWorth
		}
		return worth
	}
	prefixes, places := l.count(newPrefixes), l.count(newPlaces)
	if prefixes <= freePrefixes && places <= freePlaces {
		l.admitFree(l.freePrefixes(), places)
		if passed(0); verdict != nil {
			verdict(true)
		}
		return
	}
	if full {
		l.crawl.hold(covered, l.x.Now()+auditTime)
	}
	l.admitFree(0, 0)
	l.audit(&audit{list: r.Tips, keep: keep, kinds: newPrefixes | newPlaces, verdict: verdict, passed: passed})
}

// foundNews accounts for the new prefixes in l.tips, and returns what their hosts are worth as leads.
func (l *Learner) foundNews(prefixes int) int {
	if prefixes > leastNews && prefixes*newsRatio > len(l.tips) {
		if l.x.Now()-l.crawl.news >= dryTime {
			// What an earlier crawl covered says nothing of this news.
			l.crawl.coverage = newCoverage(l.x.Now())
		}
		l.crawl.news = l.x.Now()
	}
	return min(prefixes, fullWorth-1)
}

// Bucket returns the part of a memory that a host belongs to.
func Bucket(rules *prefix.Rules, h prefix.Host) uint8 { return wire.Bucket(rules.Range(h)) }
