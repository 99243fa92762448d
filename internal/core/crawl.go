package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// Each list costs the crawl one credit, and earns one for each part in
	// newsRatio of it that was live news. A list shorter than shortList counts as
	// that long, or an attacker could keep a crawl going with one bait at a time.
	newsRatio = 10
	shortList = 64
	// maxCredit is how many stale lists in a row end a crawl. One starts with
	// leastCredit, and one more for each creditPrefixes remembered.
	maxCredit      = 24
	leastCredit    = 4
	creditPrefixes = 16

	// pullGap spaces the pulls. One that leads nowhere counts twice. So does one
	// to a peer that is catching up too, since when a whole network starts nobody
	// has much to tell yet, or time to tell it.
	pullGap = time.Second / 24

	// maxLeads bounds the peers waiting to be pulled. Draws supply the first drawnLeads.
	maxLeads   = 32
	drawnLeads = 8
)

// crawler pulls quickly for as long as that brings live news.
//
// Attackers want to crowd out an honest seed, or to end or prolong the crawl. But
// they have few live prefixes, and the crawl follows only those. Once one honest
// list is in the memory, each honest peer pulled adds a hundred more to pull, and
// a hostile one adds none. So one crawl serves every seed, and needs no deadline.
type crawler struct {
	credit float64
	leads  []informant
	// pulling counts the pulls whose lists have not been judged.
	pulling  int
	nextPull Instant
}

// informant is a peer that has just answered, and so may be sent a large packet.
type informant struct {
	host     prefix.Host
	cookie   uint64
	announce bool
}

func (c *Core) crawling() bool { return c.credit > 0 }

func (c *Core) startCrawl() {
	c.credit = min(float64(leastCredit+c.pool.Len()/creditPrefixes), maxCredit)
}

// addLead offers the crawl a peer that a list full of news has named.
func (c *Core) addLead(host prefix.Host, seen sighting) {
	if l := (informant{host, seen.cookie, c.mayAnnounce(seen)}); len(c.leads) < maxLeads {
		c.leads = append(c.leads, l)
	} else {
		c.leads[c.random.IntN(maxLeads)] = l
	}
}

// addDrawnLead offers the crawl a peer that a draw has verified.
func (c *Core) addDrawnLead(host prefix.Host, seen sighting) {
	if c.crawling() && len(c.leads) < drawnLeads {
		c.addLead(host, seen)
	}
}

func (c *Core) advanceCrawl() {
	for len(c.leads) > 0 && float64(c.pulling) < 2*c.credit && c.nextPull <= c.now {
		i, last := c.random.IntN(len(c.leads)), len(c.leads)-1
		l, flags := c.leads[i], wire.Crawl
		c.leads[i], c.leads = c.leads[last], c.leads[:last]
		if l.announce {
			flags |= wire.Announce
		}
		c.pulling++
		c.restCrawl()
		c.ask(l.host, job{purpose: forCrawl}, flags, l.cookie)
	}
}

func (c *Core) restCrawl() { c.nextPull = max(c.nextPull, c.now-Step) + pullGap }

// creditCrawl accounts for an admitted list. Any list can start a crawl.
func (c *Core) creditCrawl(source purpose, worth float64) {
	if source == forCrawl {
		c.pulling--
	}
	was := c.crawling()
	if c.credit = min(max(c.credit+worth-1, 0), maxCredit); was && !c.crawling() {
		c.leads = nil
	}
}

// deadEnd accounts for a pull that got no list, or one that failed its audit.
// That is no sign that nothing is left to learn, since the node may be overloaded,
// so it brings no node closer to serving.
func (c *Core) deadEnd(source purpose) {
	if source != forCrawl {
		return
	}
	if c.restCrawl(); c.phase == catchingUp && !c.fallsShort() {
		c.pulling--
	} else {
		c.creditCrawl(source, 0)
	}
}
