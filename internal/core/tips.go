package core

import (
	"slices"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// Gossip may bring this much unchecked, and any list this many places. Honest
	// replies seldom hold more, and draws clear dead entries many times faster
	// than liars can add them.
	freePrefixes  = 8
	freePlaces    = 24
	freeRotations = 96
	// One tip in usualPlaces finds a free place even at a node that has caught up.
	// Up to twice that is not worth an audit, and is cut to what is free.
	usualPlaces = 7
	// A list is known if at most one tip in knownRatio is news.
	knownRatio = 5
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

// of returns the part of a list that has been read which holds one kind of news.
func (n news) of(tips []tip, kind pool.Novelty) []tip {
	if kind == pool.NewPrefix {
		return tips[:n.prefixes]
	}
	return tips[n.prefixes:n.total()]
}

// list says where a reply's tips came from, and how many there were.
type list struct {
	source purpose
	from   prefix.Host
	size   int
	// usual is how many free places it may find without being news.
	usual int
	// young says that its sender is catching up.
	young bool
}

// telling returns how much of one kind of news a node that had caught up would
// not find. A crowded prefix has free places long after it is known.
func (l list) telling(kind pool.Novelty, count int) int {
	if kind == pool.FreePlace {
		return max(count-l.usual, 0)
	}
	return count
}

// onPeers handles the reply to a pull.
func (c *Core) onPeers(r *request, local prefix.Host, p *wire.Packet) {
	l, n := c.readList(r.purpose, r.to, p.Tips)
	l.young = p.Flags&wire.CatchingUp != 0
	switch {
	case r.purpose == forRoot:
		c.rootAnswered(r.to, local, p, l.known(n))
	case r.purpose == forWitness:
		c.witnessed(r.job, l.known(n), l.young, l.size)
	case r.purpose == forJuror:
		// Places are no sign here, since a disk leaves one free in every prefix.
		c.jurorHeard(r.job, n.prefixes*knownRatio <= max(l.size, shortList))
	case r.purpose != forGossip && l.young && !c.hurries():
		c.restDrawn()
	case r.purpose == forGossip:
		if c.noteCrowds(p.Tips); n.prefixes <= freePrefixes {
			c.rotate(c.tips[n.total():])
		}
	}
	c.takeList(l, n)
}

// readList fills c.tips.
func (c *Core) readList(source purpose, from prefix.Host, tips wire.Tips) (list, news) {
	n := c.readTips(tips)
	l := list{source: source, from: from, size: len(c.tips)}
	if !c.rusty {
		l.usual = l.size / usualPlaces
	}
	return l, n
}

func (l list) known(n news) bool {
	return (n.prefixes+l.telling(pool.FreePlace, n.places))*knownRatio <= l.size
}

// takeList admits or audits the news in c.tips.
func (c *Core) takeList(l list, n news) {
	var free news
	if l.source == forGossip {
		free.prefixes = freePrefixes
	}
	if !c.rusty {
		free.places = freePlaces
	}
	c.takeNews(l, pool.NewPrefix, n, free.prefixes)
	if n.places <= 2*l.usual {
		n.places = min(n.places, freePlaces)
	}
	c.takeNews(l, pool.FreePlace, n, free.places)
}

// takeNews admits or audits one kind of news in c.tips.
func (c *Core) takeNews(l list, kind pool.Novelty, n news, free int) {
	switch tips := n.of(c.tips, kind); {
	case len(tips) <= free:
		// What is not checked earns a crawl nothing.
		c.remember(tips)
		c.admitNews(l, kind, nil)
	case !c.hushed():
		// Pings would use up strangers, so a hushed node asks its seed again later.
		c.startAudit(l, kind, tips)
	}
}

// readTips fills c.tips.
func (c *Core) readTips(list wire.Tips) (n news) {
	c.tips = slices.Grow(c.tips[:0], wire.MaxPacked)
	var named keySet
	keys := make([]prefix.Key, 0, wire.MaxPacked)
	for _, host := range list.AppendHosts(make([]prefix.Host, 0, wire.MaxPacked)) {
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

// admitNews remembers tips that have passed an audit.
func (c *Core) admitNews(l list, kind pool.Novelty, tips []tip) {
	c.remember(tips)
	// A list is charged once, with its prefixes.
	c.creditCrawl(l, l.telling(kind, len(tips)), l.source == forCrawl && kind == pool.NewPrefix)
}

func (c *Core) remember(tips []tip) {
	for _, t := range tips {
		if novelty, cell := c.pool.Hear(t.key, t.host, false); novelty == pool.NewPrefix {
			c.offerNewcomer(t.key, t.host, cell)
		}
	}
}

// rotate lets tips replace hosts in full prefixes. Only gossip may, whose partners
// are fair draws; a seed could otherwise undo what another has brought.
func (c *Core) rotate(tips []tip) {
	rotations := 0
	for _, t := range tips {
		switch novelty, _ := c.pool.Hear(t.key, t.host, rotations < freeRotations); {
		case novelty == pool.Crowded:
			rotations++
		case novelty == pool.Contested && c.contests.Take(c.now):
			c.ask(t.host, job{purpose: forGreeting}, 0, 0)
		}
	}
}

func (c *Core) rejectNews(l list, kind pool.Novelty) {
	c.counters.RejectedReplies++
	if kind == pool.NewPrefix {
		c.deadEnd(l)
	}
	if s := findSeed(c.seeds, l.from); s != nil && s.state == SeedCrawling {
		s.state = SeedUnreliable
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
