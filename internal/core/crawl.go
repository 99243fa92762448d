package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A drawn peer's list costs the crawl one credit. Any list earns one for each
	// part in newsRatio of it that was live news. One shorter than shortList counts
	// as that long, or an attacker could keep a crawl going with one bait at a time.
	newsRatio = 10
	shortList = 64
	// maxCredit is how many stale lists in a row end a crawl. One starts with
	// leastCredit, and one more for each creditPrefixes remembered. With less than
	// leastCredit it pulls only some of the peers that are drawn.
	maxCredit      = 16
	leastCredit    = 4
	creditPrefixes = 16

	// gleanTime is how long a node that has begun to serve goes on pulling slowly.
	gleanTime = 90 * time.Second
)

// crawler pulls quickly for as long as that brings live news.
//
// Attackers want to crowd out an honest seed, or to end or prolong the crawl. But
// they have few live prefixes, and the crawl follows only those: an honest peer
// leads to several more, and a hostile one soon to none. Only the lists of peers that
// were drawn at random can end it. So one crawl serves every seed.
type crawler struct {
	credit float64
	frontier
}

// informant is a peer that has just answered, and so may be sent a large packet.
type informant struct {
	host     prefix.Host
	cookie   uint64
	announce bool
}

func (c *Core) informant(host prefix.Host, seen sighting) informant {
	return informant{host, seen.cookie, c.mayAnnounce(seen)}
}

func (c *Core) pull(peer informant, j job) {
	var flags wire.Flags
	switch j.purpose {
	case forLead, forCrawl:
		flags = wire.Crawl | wire.Long
	case forWitness, forJuror:
		flags = wire.Crawl
	default:
	}
	if peer.announce {
		flags |= wire.Announce
	}
	c.ask(peer.host, j, flags, peer.cookie)
}

func (c *Core) crawling() bool { return c.credit >= 1 }

func (c *Core) startCrawl() {
	c.credit = min(float64(leastCredit+c.pool.Len()/creditPrefixes), maxCredit)
}

// glean pulls once a second for what a crawl has left, which gossip alone would
// take minutes to bring.
func (c *Core) glean() {
	if c.phase != serving || c.now-c.entered > gleanTime {
		return
	}
	if i, holder := c.randomHolder(); holder != nil {
		c.addLead(trail{informant: c.informant(holder.Host, c.slots[i].seen)})
	}
}

// creditCrawl accounts for the live news in a list. Any list can start a crawl.
func (c *Core) creditCrawl(l list, news int, charged bool) {
	gain := float64(newsRatio*news)/float64(max(l.size, shortList)) - 1
	if charged || gain > 0 && (l.source == forCrawl || !c.overdue()) {
		if c.credit = min(max(c.credit+gain, 0), maxCredit); gain > 0 {
			c.upholdVerdict()
		}
	}
	if !c.crawling() {
		c.drawn = nil
	}
}

// deadEnd accounts for a pull that got no list, or one that failed its audit.
// That is no sign that nothing is left to learn, since the node may be overloaded,
// so it brings no node closer to serving.
func (c *Core) deadEnd(l list) {
	if l.source != forCrawl {
		return
	}
	if c.restDrawn(); c.phase != catchingUp || c.fallsShort() {
		c.creditCrawl(l, 0, true)
	}
}
