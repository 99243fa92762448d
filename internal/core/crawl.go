package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/reach"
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

	// pullGap spaces the pulls, and youngGap those among peers that are catching up too,
	// since when a whole network starts nobody has much to tell yet, or time to tell it.
	// Attackers claim that to slow a newcomer, so it never holds up another list's leads.
	pullGap     = time.Second / 36
	youngGap    = time.Second / 9
	longestRest = time.Second
	// The first to start have the least time left once all have, and rest no more after hurryAfter.
	hurryAfter = 35 * time.Second
	// Leads may put off the end of a crawl for leadTime.
	leadTime = 40 * time.Second

	// gleanTime is how long a node that has begun to serve goes on pulling slowly.
	gleanTime = 90 * time.Second

	// maxLeads and maxDrawn bound the peers waiting to be pulled.
	maxLeads = 32
	maxDrawn = 8
)

// crawler pulls quickly for as long as that brings live news.
//
// Attackers want to crowd out an honest seed, or to end or prolong the crawl. But
// they have few live prefixes, and the crawl follows only those: an honest peer
// leads to three more, and a hostile one soon to none. Only the lists of peers that
// were drawn at random can end it. So one crawl serves every seed, and needs no deadline.
type crawler struct {
	credit float64
	// leads are pulled first, in order of their news.
	leads                          []trail
	drawn                          []informant
	nextPull, nextYoung, nextDrawn Instant
}

// trail is a lead: a peer that answered for a list that was full of news.
type trail struct {
	informant
	news  int
	young bool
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
	case forWitness:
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

// addLead keeps the leads with the most news. Attackers answer first, but must spend
// more live news than an honest list holds to stay ahead of it.
func (c *Core) addLead(l trail) {
	at, _ := slices.BinarySearchFunc(c.leads, l.news, func(l trail, news int) int { return news - l.news })
	c.leads = slices.Insert(c.leads, at, l)
	c.leads = c.leads[:min(len(c.leads), maxLeads)]
}

// addDrawn offers the crawl a peer that a draw has verified.
func (c *Core) addDrawn(host prefix.Host, seen sighting) {
	if c.crawling() && len(c.drawn) < maxDrawn && c.random.Float64()*leastCredit < c.credit {
		c.drawn = append(c.drawn, c.informant(host, seen))
	}
}

func (c *Core) advanceCrawl() {
	for ; c.nextPull <= c.now; c.postpone(&c.nextPull, pullGap) {
		rested := c.nextYoung <= c.now || c.hurries()
		switch i := slices.IndexFunc(c.leads, func(l trail) bool { return rested || !l.young }); {
		case len(c.drawn) > 0 && (c.overdue() || len(c.leads) == 0 && c.nextDrawn <= c.now):
			c.pull(c.drawn[0], job{purpose: forCrawl})
			c.drawn = c.drawn[1:]
		case i >= 0:
			if c.leads[i].young && !c.hurries() {
				c.postpone(&c.nextYoung, youngGap)
			}
			c.pull(c.leads[i].informant, job{purpose: forLead})
			c.leads = slices.Delete(c.leads, i, i+1)
		default:
			return
		}
	}
}

func (c *Core) hurries() bool { return c.now-c.contact > hurryAfter }

// overdue reports whether a long crawl is left to the drawn peers to end. Attackers can
// feed it leads for minutes with spare hosts, but are few among the draws of a node that reaches enough.
func (c *Core) overdue() bool {
	return c.phase == catchingUp && c.now-max(c.contact, c.entered) > leadTime &&
		c.reach.Verdict() == reach.Enough && (c.cfg.MinPrefixes > 0 || c.vouchedFor())
}

func (c *Core) postpone(next *Instant, gap time.Duration) { *next = max(*next, c.now-Step) + gap }

// restDrawn puts off the next pull of a drawn peer. Leads can be pulled faster than
// such rests pass, so attackers could otherwise pile up minutes of them.
func (c *Core) restDrawn() {
	c.postpone(&c.nextDrawn, youngGap)
	c.nextDrawn = min(c.nextDrawn, c.now+longestRest)
}

// shortOfLeads reports whether a newcomer will soon have nobody to pull who is
// as promising as a lead with this much news.
func (c *Core) shortOfLeads(news int) bool {
	return c.phase < filling && (len(c.leads) < scouts || 2*c.leads[scouts-1].news < news)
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
		c.credit = min(max(c.credit+gain, 0), maxCredit)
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
