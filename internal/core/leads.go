package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/reach"
)

const (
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

	// maxLeads and maxDrawn bound the peers waiting to be pulled.
	maxLeads = 32
	maxDrawn = 8

	// The tips that answer are pulled next if over one in richRatio was news.
	richRatio = 6
	// While a newcomer is short of leads, it pings scouts more tips of a list that was mostly news.
	scouts = 8
)

// frontier decides whom a crawl pulls next, and when.
type frontier struct {
	// leads are pulled first, in order of their news.
	leads                          []trail
	drawn                          []informant
	nextPull, nextYoung, nextDrawn Instant
	// followsCallers says that callers may become leads too.
	followsCallers bool
}

// trail is a lead: a peer that answered for a list that was full of news.
type trail struct {
	informant
	news  int
	young bool
}

// followNews takes leads from the tips of an audit that has passed.
func (c *Core) followNews(a *audit, tips []tip) {
	// Thin news is followed only after a crawl, since its leads would put off the end.
	news := a.telling(a.kind, len(tips))
	if news*richRatio > max(a.size, shortList) || a.kind == pool.NewPrefix && news > freePrefixes && !c.crawling() {
		for _, peer := range a.answered {
			c.addLead(trail{peer, news, a.young})
		}
	}
	// Attackers have spare hosts for thousands of places, and would turn them into leads.
	if (a.kind == pool.NewPrefix || c.rusty) && 2*news > max(a.size, shortList) && c.shortOfLeads(news) {
		scout := job{purpose: forScout, owner: uint16(news)}
		if a.young {
			scout.purpose = forYoungScout
		}
		for _, host := range c.choose(tips, scouts) {
			c.ask(host, scout, 0, 0)
		}
	}
}

// addLead keeps the leads with the most news. Attackers answer first, but must spend
// more live news than an honest list holds to stay ahead of it.
func (c *Core) addLead(l trail) {
	at, _ := slices.BinarySearchFunc(c.leads, l.news, func(l trail, news int) int { return news - l.news })
	c.leads = slices.Insert(c.leads, at, l)
	c.leads = c.leads[:min(len(c.leads), maxLeads)]
}

// addDrawn offers the crawl a peer that a draw has verified.
func (c *Core) addDrawn(peer informant) {
	if c.crawling() && len(c.drawn) < maxDrawn && c.random.Float64()*leastCredit < c.credit {
		c.drawn = append(c.drawn, peer)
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
