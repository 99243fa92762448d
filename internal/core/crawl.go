package core

import (
	"iter"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/view"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// One crawl starts from memory and one on new ground. Every seed has its own,
	// or hostile ones could keep an honest one from being asked.
	memoryCrawl = 0
	groundCrawl = 1
	seedCrawls  = 2

	// Every crawl may pull minWave peers in a wave. Those that bring live news
	// share waveBudget pulls, or one for each wavePrefixes remembered if that is more.
	minWave      = 12
	waveBudget   = 96
	wavePrefixes = 128
	// A crawl earns one pull for each tipsPerPull that its last wave added.
	tipsPerPull = 8
	waveTime    = 1500 * time.Millisecond
	// crawlRate paces the pulls of all crawls, so that replies fit a socket buffer.
	crawlRate = 128

	// Each reply adds branching peers to the frontier. Taking few from many keeps
	// the crawl shallow and spreads it over the root's own, mostly honest, choices.
	branching   = 4
	maxFrontier = 256

	// A crawl ends when its dead ends exceed its good replies by crawlSlack.
	crawlSlack = 24
	// It also ends at crawlDeadline, unless it is still bringing news, as on a slow link.
	crawlDeadline = 20 * time.Second
	longestCrawl  = time.Minute
)

// crawler learns the network quickly, in one crawl for each root.
//
// Hostile roots want to crowd out an honest one, or to end its crawl early. So
// each crawl has its own frontier and its own share of the pulls, and ends only
// on its own evidence: most of a wave's replies name what is already known.
type crawler struct {
	crawls []crawl
	pace   limit.Bucket
	// lastServed is the crawl that last got a pull.
	lastServed int
}

type crawl struct {
	running bool
	serial  uint32
	// root is the seed, if it is a seed's crawl.
	root              prefix.Host
	started, deadline Instant
	// hurry is when a wave that is bringing news stops waiting for its stragglers.
	hurry    Instant
	frontier []prefix.Host
	// open counts pulls and audits that have not ended. balance is good replies
	// less dead ends.
	open, balance int
	// The current wave: its pulls, those not yet sent, and what its replies
	// held. admitted counts the news that they added, and yield that of the last wave.
	size, unsent, stale, fresh, admitted, yield int
}

// What becomes of a pull. A fresh reply is later admitted or rejected.
type outcome uint8

const (
	silentReply outcome = iota
	staleReply
	freshReply
	admittedReply
	rejectedReply
)

func (c *Core) initCrawler() {
	c.crawls, c.pace = make([]crawl, seedCrawls), limit.NewBucket(c.now, crawlRate, crawlRate/4)
}

func (c *Core) crawling() bool {
	return slices.ContainsFunc(c.crawls, func(w crawl) bool { return w.running })
}

func (c *Core) startCrawl(i int, root prefix.Host) *crawl {
	w := &c.crawls[i]
	*w = crawl{running: true, serial: w.serial + 1, root: root, started: c.now, deadline: c.now + crawlDeadline}
	return w
}

// crawlSeed starts a crawl from a seed. There is no room only while the crawls
// of replaced seeds still run.
func (c *Core) crawlSeed(s *seed) {
	i := seedCrawls
	for i < len(c.crawls) && c.crawls[i].running {
		i++
	}
	if i == seedCrawls+MaxSeeds {
		return
	}
	if i == len(c.crawls) {
		c.crawls = append(c.crawls, crawl{})
	}
	w := c.startCrawl(i, s.host)
	s.asking, w.size, w.open = true, 1, 1
	c.ask(s.host, job{forRoot, uint16(i), w.serial}, wire.Crawl, 0)
}

// crawlMemory starts a crawl from random remembered prefixes.
func (c *Core) crawlMemory() {
	if c.crawls[memoryCrawl].running || c.pool.Len() == 0 {
		return
	}
	w := c.startCrawl(memoryCrawl, prefix.Host{})
	w.frontier = slices.Collect(c.randomHosts(min(c.pool.Len(), maxFrontier/2)))
}

// randomHosts yields hosts as draws would choose them. The memory must not be empty.
func (c *Core) randomHosts(count int) iter.Seq[prefix.Host] {
	return func(yield func(prefix.Host) bool) {
		ranking := view.NewRanking(keyed.New(c.random))
		var hosts [pool.Places]prefix.Host
		for range count {
			if _, ranked := ranking.Next(c.pool, hosts[:0]); !yield(ranked[0]) {
				return
			}
		}
	}
}

// crawlGround starts a crawl from hosts in a part of the network that was unknown.
func (c *Core) crawlGround(tips []tip) {
	if !c.crawls[groundCrawl].running {
		c.addToFrontier(c.startCrawl(groundCrawl, prefix.Host{}), tips, len(tips))
	}
}

// extendCrawl adds peers from the reply in c.tips to its crawl's frontier. New
// prefixes go first: they lead out of whatever corner the node knows so far.
func (c *Core) extendCrawl(j job, prefixes int) {
	w, wanted := c.crawlOf(j), branching
	if w == nil {
		return
	}
	if j.purpose == forRoot {
		wanted = len(c.tips)
	}
	c.addToFrontier(w, c.tips[:prefixes], wanted)
	c.addToFrontier(w, c.tips[prefixes:], wanted-prefixes)
}

func (c *Core) addToFrontier(w *crawl, tips []tip, count int) {
	start := len(w.frontier)
	count = min(count, len(tips), maxFrontier-start)
	for i, t := range tips {
		if wanted := start + count - len(w.frontier); c.random.IntN(len(tips)-i) < wanted {
			w.frontier = append(w.frontier, t.host)
		}
	}
	added := w.frontier[start:]
	c.random.Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
}

// crawlOf returns the crawl that still waits for this job, or nil.
func (c *Core) crawlOf(j job) *crawl {
	if j.purpose == forGossip {
		return nil
	}
	if w := &c.crawls[j.owner]; w.running && w.serial == j.serial {
		return w
	}
	return nil
}

// crawlHeard records what became of a pull, and how much news it added.
func (c *Core) crawlHeard(j job, what outcome, added int) {
	w := c.crawlOf(j)
	if w == nil {
		return
	}
	switch what {
	case freshReply:
		w.fresh++
		return
	case staleReply:
		w.stale++
		w.balance++
	case admittedReply:
		w.admitted += added
		w.balance++
	case rejectedReply:
		w.fresh = max(w.fresh-1, 0)
		w.balance--
	case silentReply:
		w.balance--
	}
	w.open--
	if what == silentReply && j.purpose == forRoot {
		c.endCrawl(w, SeedSilent)
	}
}

func (c *Core) advanceCrawls() {
	if !c.crawling() {
		return
	}
	for i := range c.crawls {
		if w := &c.crawls[i]; w.running {
			c.reviewCrawl(w)
		}
	}
	for idle := 0; idle < len(c.crawls); idle++ {
		i := (c.lastServed + 1 + idle) % len(c.crawls)
		if w := &c.crawls[i]; w.running && w.unsent > 0 {
			if !c.pace.Take(c.now) {
				return
			}
			peer := w.frontier[0]
			w.frontier, w.unsent, w.open = w.frontier[1:], w.unsent-1, w.open+1
			c.lastServed, idle = i, -1
			c.ask(peer, job{forCrawl, uint16(i), w.serial}, wire.Crawl, 0)
		}
	}
}

// reviewCrawl ends a crawl or starts its next wave, once most of the last is in.
func (c *Core) reviewCrawl(w *crawl) {
	switch {
	case w.balance < -crawlSlack || c.now > w.deadline:
		c.endCrawl(w, SeedUnreliable)
	case w.unsent > 0:
	case w.size > 0 && 2*w.stale >= w.size && w.stale >= 2*w.fresh && w.open <= w.size/3:
		c.endCrawl(w, SeedDone)
	case len(w.frontier) == 0 && w.open == 0:
		c.endCrawl(w, SeedDone)
	case len(w.frontier) > 0 && (w.open <= w.size/3 || c.now >= w.hurry && w.admitted > w.size*tipsPerPull):
		w.yield, w.hurry = w.admitted, c.now+waveTime
		if w.yield > minWave*tipsPerPull {
			w.deadline = min(max(w.deadline, c.now+crawlDeadline/2), w.started+longestCrawl)
		}
		yields := 1
		for i := range c.crawls {
			yields += c.crawls[i].yield
		}
		share := max(waveBudget, c.pool.Len()/wavePrefixes) * w.yield / yields
		w.size = min(max(minWave, min(share, w.yield/tipsPerPull)), len(w.frontier))
		w.unsent, w.stale, w.fresh, w.admitted = w.size, 0, 0, 0
	}
}

func (c *Core) endCrawl(w *crawl, result SeedState) {
	// A memory full of attackers confirms itself, unless the node can check its size.
	if result == SeedDone && w.balance > 0 && (!w.root.IsZero() || c.reach.Required() >= 1 || c.knowsSize() || !c.hasSeeds()) {
		c.confirmed = true
	}
	c.seedEnded(w.root, result)
	*w = crawl{serial: w.serial}
}
