package core

import (
	"slices"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// Gossip may bring this much news unchecked. Honest replies seldom hold
	// more, and draws clear dead entries many times faster than liars can add them.
	freePrefixes = 8
	freePlaces   = 24
	// A crawl's reply is stale if at most one tip in staleRatio is news, and any
	// reply is new ground if over one in groundRatio is.
	staleRatio  = 10
	groundRatio = 4
	// An audit pings auditSize new tips, and fails if more than auditMisses are silent.
	auditSize   = 6
	auditMisses = 1
	maxAudits   = 512
)

// auditor decides which tips enter the memory.
//
// An attacker wants to fill the memory with dead addresses, to waste challenges
// or to make honest replies look stale. So a reply with much news is held until
// a random few of its new tips have answered, and is dropped whole if they don't.
type auditor struct {
	audits      []*audit
	auditSerial uint32
	// tips is the reply being read, with each prefix once and its news first.
	tips []tip
}

type tip struct {
	host prefix.Host
	key  prefix.Key
}

type audit struct {
	serial uint32
	// pull is the job that the reply came from.
	pull job
	tips wire.Tips
	// needed answers admit the reply; one miss more than spare rejects it.
	needed, spare int
}

// onPeers handles the reply to a pull.
func (c *Core) onPeers(r *request, local prefix.Host, p *wire.Packet) {
	if r.purpose == forRoot {
		c.rootAnswered(r.to, local, p)
	}
	prefixes, places := c.readTips(p.Tips)
	news := prefixes + places
	if r.purpose == forGossip {
		c.noteNeighbours()
		if prefixes <= freePrefixes && places <= freePlaces {
			c.admitTips(true)
		} else {
			c.startAudit(r.job, p.Tips, news)
		}
		return
	}
	c.extendCrawl(r.job)
	switch {
	case news*staleRatio <= len(c.tips):
		c.admitTips(false)
		c.crawlHeard(r.job, staleReply)
	case c.hushed():
		// An audit would use up strangers. The crawl will hear these tips again.
		c.crawlHeard(r.job, rejectedReply)
	default:
		c.crawlHeard(r.job, freshReply)
		c.startAudit(r.job, p.Tips, news)
	}
}

// readTips fills c.tips, and counts the prefixes and places that they would add.
func (c *Core) readTips(list wire.Tips) (prefixes, places int) {
	c.hosts, c.tips = list.AppendHosts(c.hosts[:0]), c.tips[:0]
	var named keySet
	keys := make([]prefix.Key, 0, wire.MaxTips)
	for _, host := range c.hosts {
		if !c.admits(host) || c.isSelf(host) {
			continue
		}
		if key := c.cfg.Rules.Of(host); named.add(key) {
			c.tips, keys = append(c.tips, tip{host, key}), append(keys, key)
		}
	}
	c.pool.Warm(keys)
	for i, t := range c.tips {
		switch c.pool.Classify(t.key, t.host) {
		case pool.NewPrefix:
			prefixes++
		case pool.FreePlace:
			places++
		default:
			continue
		}
		c.tips[i], c.tips[prefixes+places-1] = c.tips[prefixes+places-1], t
	}
	return prefixes, places
}

// admitTips remembers c.tips. Only gossip, whose partners are fair draws,
// replaces hosts; a seed could otherwise undo what another has brought.
func (c *Core) admitTips(gossip bool) {
	for _, t := range c.tips {
		switch novelty, cell := c.pool.Hear(t.key, t.host, gossip); {
		case novelty == pool.NewPrefix:
			c.offerNewcomer(t.key, t.host, cell)
		case novelty == pool.Contested && gossip && c.contests.Take(c.now):
			c.ask(t.host, job{purpose: forContest}, 0, 0)
		}
	}
}

// startAudit pings a random few of the first news entries of c.tips.
func (c *Core) startAudit(pull job, list wire.Tips, news int) {
	i := slices.Index(c.audits, nil)
	if i < 0 {
		if i = len(c.audits); i == maxAudits {
			c.crawlHeard(pull, rejectedReply)
			return
		}
		c.audits = append(c.audits, nil)
	}
	c.auditSerial++
	pings := min(news, auditSize)
	spare := min(auditMisses, pings-1)
	c.audits[i] = &audit{c.auditSerial, pull, slices.Clone(list), pings - spare, spare}
	for n := range pings {
		pick := n + c.random.IntN(news-n)
		c.tips[n], c.tips[pick] = c.tips[pick], c.tips[n]
		c.ask(c.tips[n].host, job{forAudit, uint16(i), c.auditSerial}, 0, 0)
	}
}

// pinged handles the end of a ping.
func (c *Core) pinged(r *request, answered bool) {
	if answered {
		c.vouch(r.to)
	}
	if r.purpose != forAudit {
		return
	}
	a := c.audits[r.owner]
	switch {
	case a == nil || a.serial != r.serial:
	case answered:
		if a.needed--; a.needed == 0 {
			c.audits[r.owner] = nil
			c.passAudit(a)
		}
	default:
		if a.spare--; a.spare < 0 {
			c.audits[r.owner] = nil
			c.counters.RejectedReplies++
			c.crawlHeard(a.pull, rejectedReply)
		}
	}
}

func (c *Core) passAudit(a *audit) {
	prefixes, places := c.readTips(a.tips)
	gossip := a.pull.purpose == forGossip
	if gossip && (prefixes+places)*groundRatio > len(c.tips) && prefixes > freePrefixes {
		c.crawlGround(c.tips[:prefixes+places])
	}
	c.admitTips(gossip)
	c.crawlHeard(a.pull, admittedReply)
}

// keySet holds the prefixes of one reply.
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
