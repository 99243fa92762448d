package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/reach"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A silent seed is asked again after firstRetry, and then at doubling
	// intervals up to idleRetry, unless the node is new and has never heard it.
	// One that has answered is left for up to doneRetry. None that a refusing node
	// needs is left for over needyRetry, or twice that if it has led to dead ends.
	firstRetry = time.Second
	needyRetry = 8 * time.Second
	idleRetry  = time.Minute
	doneRetry  = 10 * time.Minute

	// lostRoom hosts are kept from prefixes that went silent. One is tried each
	// second while the node is cut off, and one in lostOdds seconds otherwise.
	lostRoom = 128
	lostOdds = 20
)

// seeder keeps the ways back into the network: seeds, and hosts that were lost.
// Both are retried for ever, or a split would outlast its cause.
type seeder struct {
	seeds        []seed
	seedsPending bool
	lost         []prefix.Host
}

type seed struct {
	host  prefix.Host
	state SeedState
	// asking is set while its crawl runs, and heard once it has answered.
	// catchingUp is what it last said of itself.
	asking, heard, catchingUp bool
	firstHeard, ended         Instant
	// retry is zero until it has been asked.
	retry time.Duration
}

// SetSeeds replaces the seeds. Those that stay keep their results.
func (c *Core) SetSeeds(now Instant, hosts []prefix.Host) {
	c.now = now
	var seeds []seed
	for _, host := range hosts {
		if len(seeds) == MaxSeeds || findSeed(seeds, host) != nil {
			continue
		}
		switch old := findSeed(c.seeds, host); {
		case old != nil:
			seeds = append(seeds, *old)
		case c.admits(host):
			seeds = append(seeds, seed{host: host, ended: now})
		default:
			seeds = append(seeds, seed{host: host, state: SeedNotAdmitted})
		}
	}
	c.seeds, c.seedsPending = seeds, false
}

func findSeed(seeds []seed, host prefix.Host) *seed {
	if i := slices.IndexFunc(seeds, func(s seed) bool { return s.host == host }); i >= 0 {
		return &seeds[i]
	}
	return nil
}

func (c *Core) askSeeds() {
	needy := c.reach.Verdict() != reach.Enough || c.pool.Len() < MinPeers
	for i := range c.seeds {
		s, limit := &c.seeds[i], doneRetry
		switch {
		case !s.heard && c.lastKnown == 0 && c.now-c.contact < doneRetry:
			// Until this one answers, all that the node knows may come from liars.
			limit = firstRetry
		case needy && s.state == SeedUnreliable:
			limit = 2 * needyRetry
		case needy, c.phase == catchingUp && !c.confirmed:
			limit = needyRetry
		case c.phase == catchingUp && (s.state == SeedSilent || s.state == SeedCatchingUp):
			limit = needyRetry / 3
		}
		if s.asking || s.state == SeedNotAdmitted || s.state == SeedSelf || c.now-s.ended < min(s.retry, limit) {
			continue
		}
		c.crawlSeed(s)
	}
}

// rootAnswered handles a seed's own reply.
func (c *Core) rootAnswered(root, local prefix.Host, p *wire.Packet) {
	if s := findSeed(c.seeds, root); s != nil {
		if !s.heard {
			s.firstHeard = c.now
			if c.phase == catchingUp {
				c.entered = c.now // its crawl is owed the time that any other had
			}
		}
		s.state, s.heard, s.catchingUp = SeedCrawling, true, p.Flags&wire.CatchingUp != 0
	}
	if !c.rooted {
		c.rooted, c.contact = true, c.now
	}
	if p.Flags&wire.NotServing == 0 {
		c.vouch(root)
	}
	// A list does not say where its sender sees the node. But a packet that
	// arrives at an address fit for gossip has passed no NAT.
	direct := c.cfg.Rules.Admits(local) || !c.cfg.Advertise.IsZero()
	if direct {
		c.hushEnds = c.now
	}
	c.greet(root, sighting{cookie: p.Cookie, ours: direct, direct: direct})
}

func (c *Core) seedEnded(host prefix.Host, result SeedState) {
	s := findSeed(c.seeds, host)
	if s == nil {
		return
	}
	if result == SeedDone && s.catchingUp {
		result = SeedCatchingUp
	}
	s.state, s.asking, s.ended = result, false, c.now
	switch result {
	case SeedDone:
		s.retry = doneRetry/2 + time.Duration(c.random.Int64N(int64(doneRetry/2)))
	case SeedSilent:
		s.retry = min(max(2*s.retry, firstRetry), idleRetry)
	default:
		s.retry = min(max(2*s.retry, 4*needyRetry), doneRetry)
	}
}

// calledSelf reports whether a pull is the node's own, come back to it. Every
// node of a network may ship with the same seeds, the seeds themselves included.
func (c *Core) calledSelf(from prefix.Host, nonce wire.Nonce) bool {
	if findSeed(c.seeds, from) == nil {
		return false
	}
	i := c.findRequest(nonce, from)
	if i < 0 || c.requests[i].purpose != forRoot {
		return false
	}
	if w := c.crawlOf(c.closeRequest(i).job); w != nil {
		c.endCrawl(w, SeedSelf)
	}
	return true
}

// noteLost keeps a host that was its prefix's best. While the node is cut off
// the list stands still, so that it still names the other side after a long split.
func (c *Core) noteLost(host prefix.Host) {
	switch {
	case slices.Contains(c.lost, host):
	case len(c.lost) < lostRoom:
		c.lost = append(c.lost, host)
	case c.reach.Verdict() == reach.Enough:
		c.lost[c.random.IntN(lostRoom)] = host
	}
}

func (c *Core) recallLost() {
	needy := c.phase == cutOff || c.pool.Len() < MinPeers
	if len(c.lost) > 0 && (needy || c.random.IntN(lostOdds) == 0) {
		c.ask(c.lost[c.random.IntN(len(c.lost))], job{purpose: forGossip}, wire.Crawl, 0)
	}
}
