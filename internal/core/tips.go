package core

import (
	"slices"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// Gossip may bring this much unchecked. Honest replies seldom hold more, and
	// draws clear dead entries many times faster than liars can add them.
	freePrefixes  = 8
	freePlaces    = 24
	freeRotations = 48
	// Gossip with more is audited with gossipPings for each kind of news.
	gossipPings = 3
	// If its new prefixes are live it earns followUps pulls, and a crawl if they
	// are over one tip in groundRatio.
	followUps   = 2
	groundRatio = 5
	// A crawl's reply is stale if at most one tip in staleRatio is news.
	staleRatio = 10
)

// reader decides which tips enter the memory.
//
// An attacker wants to fill the memory with dead addresses, to waste challenges
// or to make honest replies look stale. It writes a tenth of the gossip, which
// is rationed, but may write most of what crawls bring, so all that is audited.
type reader struct {
	// tips is the list being read, with each prefix once: first new prefixes,
	// then hosts for free places, then the rest.
	tips []tip
}

type tip struct {
	host prefix.Host
	key  prefix.Key
}

// news counts the prefixes and places that a list would add.
type news struct{ prefixes, places int }

func (n news) total() int { return n.prefixes + n.places }

// onPeers handles the reply to a pull.
func (c *Core) onPeers(r *request, local prefix.Host, p *wire.Packet) {
	if r.purpose == forRoot {
		c.rootAnswered(r.to, local, p)
	}
	n := c.readTips(p.Tips)
	if r.purpose == forGossip {
		if r.flags&wire.Crawl == 0 {
			c.noteCrowds()
		}
		if n.prefixes <= freePrefixes && n.places <= freePlaces {
			c.admitTips(true)
		} else {
			c.startAudit(&audit{pull: r.job}, n, gossipPings)
		}
		return
	}
	// A root's list is followed whatever its audit says, since it is the only one.
	if r.purpose == forRoot || n.total() == 0 {
		c.extendCrawl(r.job, n.prefixes)
	}
	stale := n.total()*staleRatio <= len(c.tips)
	if stale {
		c.crawlHeard(r.job, staleReply, 0)
	} else {
		c.crawlHeard(r.job, freshReply, 0)
	}
	switch a := (&audit{pull: r.job, stale: stale}); {
	case n.total() == 0:
	case c.hushed():
		// Pings would use up strangers. The crawl will hear these tips again.
		c.auditEnded(a, false)
	default:
		c.startAudit(a, n, 1)
	}
}

// readTips fills c.tips.
func (c *Core) readTips(list wire.Tips) (n news) {
	c.tips = slices.Grow(c.tips[:0], wire.MaxTips)
	var named keySet
	keys := make([]prefix.Key, 0, wire.MaxTips)
	for _, host := range list.AppendHosts(make([]prefix.Host, 0, wire.MaxTips)) {
		if !c.admits(host) || c.isSelf(host) {
			continue
		}
		if key := c.cfg.Rules.Of(host); named.add(key) {
			c.tips, keys = append(c.tips, tip{host, key}), append(keys, key)
		}
	}
	c.pool.Warm(keys)
	for i, t := range c.tips {
		switch end := n.total(); c.pool.Classify(t.key, t.host) {
		case pool.NewPrefix:
			c.tips[i] = c.tips[end]
			c.tips[end] = c.tips[n.prefixes]
			c.tips[n.prefixes] = t
			n.prefixes++
		case pool.FreePlace:
			c.tips[i], c.tips[end] = c.tips[end], t
			n.places++
		default:
		}
	}
	return n
}

// admitTips remembers c.tips. Only gossip, whose partners are fair draws,
// replaces hosts; a seed could otherwise undo what another has brought.
func (c *Core) admitTips(gossip bool) {
	rotations := 0
	for _, t := range c.tips {
		switch novelty, cell := c.pool.Hear(t.key, t.host, gossip && rotations < freeRotations); {
		case novelty == pool.NewPrefix:
			c.offerNewcomer(t.key, t.host, cell)
		case novelty == pool.Crowded:
			rotations++
		case novelty == pool.Contested && gossip && c.contests.Take(c.now):
			c.ask(t.host, job{purpose: forContest}, 0, 0)
		}
	}
}

func (c *Core) auditEnded(a *audit, passed bool) {
	gossip, result, n := a.pull.purpose == forGossip, rejectedReply, news{}
	if passed {
		result, n = admittedReply, c.readTips(a.tips)
		if gossip && n.prefixes > freePrefixes {
			c.followUp(n.prefixes)
		} else if a.pull.purpose == forCrawl {
			c.extendCrawl(a.pull, n.prefixes)
		}
		c.admitTips(gossip)
	} else if !c.hushed() {
		c.counters.RejectedReplies++
	}
	if !a.stale {
		c.crawlHeard(a.pull, result, n.total())
	}
}

// followUp looks for more where gossip has brought many live, new prefixes.
func (c *Core) followUp(prefixes int) {
	if prefixes*groundRatio > len(c.tips) {
		c.crawlGround(c.tips[:prefixes])
		return
	}
	for n := 0; n < followUps && c.phase == serving && c.extraPulls.Take(c.now); n++ {
		c.gossip(wire.Crawl)
	}
}

// keySet holds the prefixes of one list.
type keySet [512]prefix.Key

// add reports whether the key is new.
func (s *keySet) add(key prefix.Key) bool {
	for i := uint64(key) * 0x9e3779b97f4a7c15 >> 55; ; i = (i + 1) % uint64(len(s)) {
		switch s[i] {
		case key:
			return false
		case 0:
			s[i] = key
			return true
		}
	}
}
