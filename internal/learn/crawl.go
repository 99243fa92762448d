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
	// newsRatio, and over fewPrefixes, was a new prefix.
	dryTime   = 3 * time.Second
	newsRatio = 10
	// gleanTime is how long a node that has begun to serve goes on asking for a long list a second.
	// It asks for two until hasteTime after its last news.
	gleanTime = time.Minute
	hasteTime = 12 * time.Second

	// A lead is pulled at once if its list was full, and at eagerRate a second if it had eagerNews new prefixes.
	eagerNews = 32
	eagerRate = 6
	fullWorth = wire.MaxPacked
	maxLeads  = 48
	// slicePulls allows for a newcomer in a crowd, whose prefix has had its turn at half of its peers.
	slicePulls = 96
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
	return crawl{coverage: newCoverage(now), pulls: limit.NewBucket(now, eagerRate, slicePulls), eager: limit.NewBucket(now, eagerRate, eagerRate), news: now, nextPull: now}
}

func (c *crawl) addLead(peer exchange.Contact, worth int) {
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
	crawling := l.crawling()
	if !crawling && l.need.Met {
		c.leads = nil
	}
	for len(c.leads) > 0 {
		// A stuck node's way out may be any of its callers.
		if worth := c.leads[0].worth; worth == fullWorth && crawling {
			if !c.anyOpen(now, l.need.Prefixes) || !c.pulls.Take(now) {
				break
			}
		} else if worth < eagerNews && !l.stuck() || !c.eager.Take(now) {
			break
		}
		l.crawlAt(c.takeLead())
	}
	if l.settled() && !crawling || now < c.nextPull {
		return
	}
	if c.nextPull = now + time.Second; !l.need.Serving || now-c.news < hasteTime {
		c.nextPull = now + time.Second/2
	}
	// Leads are few and may all be hostile, so the draws get every other turn.
	peer, ok := l.view.RandomHolder()
	if len(c.leads) > 0 && !l.need.Serving && (!ok || l.x.Random.IntN(2) == 0) {
		peer, ok = c.takeLead(), true
	}
	if ok {
		l.crawlAt(peer)
	}
}

func (c *crawl) takeLead() exchange.Contact {
	peer := c.leads[0].Contact
	c.leads = c.leads[1:]
	return peer
}

// crawlAt asks a peer for a slice that is missing. One that is not far ahead sends the hosts that it has last heard from.
func (l *Learner) crawlAt(peer exchange.Contact) {
	slice := l.crawl.nextSlice(l.x.Now(), l.need.Prefixes, l.pool.Len())
	l.crawl.hold(slice, l.x.Now()+answerTime)
	l.ask(peer, &pull{flags: wire.Crawl, asked: slice})
}

// noteNews accounts for a list of so many tips.
func (c *crawl) noteNews(now time.Duration, news, tips int) {
	if news > fewPrefixes && news*newsRatio > tips {
		if now-c.news >= dryTime {
			// What an earlier crawl covered says nothing of this news.
			c.coverage = newCoverage(now)
		}
		c.news = now
	}
}

// Bucket returns the part of a memory that a host belongs to.
func Bucket(rules *prefix.Rules, h prefix.Host) uint8 { return wire.Bucket(rules.Range(h)) }
