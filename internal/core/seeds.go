package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/reach"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A seed is asked again after firstRetry, and then at doubling intervals: up
	// to silentRetry if it is silent, and otherwise doneRetry. A node that refuses
	// leaves none for over needyRetry, nor one that it waits for over half of that.
	firstRetry  = time.Second
	needyRetry  = 8 * time.Second
	silentRetry = time.Minute
	doneRetry   = 10 * time.Minute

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
	hearings     uint32
	lost         []prefix.Host
}

type seed struct {
	host  prefix.Host
	state SeedState
	// asking is set while a pull is open, and heard once it has answered. matched
	// says that the node knows the network behind it.
	asking, heard, matched bool
	firstHeard, ended      Instant
	// retry is zero until it has been asked.
	retry   time.Duration
	hearing hearing
	// list is the last that it sent while serving, until it is matched. It stands in
	// for a seed that has fallen silent, until listEnds.
	list     wire.Tips
	listEnds Instant
}

func (s seed) usable() bool { return s.state != SeedNotAdmitted && s.state != SeedSelf }

// SetSeeds replaces the seeds. Those that stay keep their results. Pending says
// that some name has yet to resolve, which counts as a silent seed.
func (c *Core) SetSeeds(now Instant, hosts []prefix.Host, pending bool) {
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
	c.seeds, c.seedsPending = seeds, pending
}

func findSeed(seeds []seed, host prefix.Host) *seed {
	if i := slices.IndexFunc(seeds, func(s seed) bool { return s.host == host }); i >= 0 {
		return &seeds[i]
	}
	return nil
}

func (c *Core) askSeeds() {
	for i := range c.seeds {
		if s := &c.seeds[i]; s.usable() && !s.asking && !s.hearing.undecided() && c.now-s.ended >= min(s.retry, c.longestRetry(*s)) {
			s.asking = true
			c.ask(s.host, job{purpose: forRoot}, wire.Crawl, 0)
		}
	}
}

func (c *Core) longestRetry(s seed) time.Duration {
	awaited := c.phase == catchingUp && c.awaits(s)
	// Until this one is matched, all that a newcomer knows may come from liars.
	needed := !s.matched && c.lastUsual == 0 && c.now-c.contact < doneRetry && c.reach.Usual() < beyondAttackers
	switch {
	case needed && s.state == SeedSilent, awaited && s.state == SeedCrawling && !c.crawling():
		return firstRetry
	case awaited:
		return needyRetry / 2
	case c.phase < filling || c.pool.Len() < MinPeers, needed && c.cfg.MinPrefixes == 0:
		return needyRetry
	}
	return doneRetry
}

// rootAnswered handles a seed's list in c.tips, of which the node knows nearly all or not.
func (c *Core) rootAnswered(root, local prefix.Host, p *wire.Packet, known bool) {
	// A list does not say where its sender sees the node. But a packet that
	// arrives at an address fit for gossip has passed no NAT.
	direct := c.cfg.Rules.Admits(local) || !c.cfg.Advertise.IsZero()
	if direct {
		c.hushEnds = c.now
	}
	if s := findSeed(c.seeds, root); s != nil {
		if !s.heard {
			s.heard, s.firstHeard, s.retry = true, c.now, 0
		}
		s.state, s.asking, s.ended, s.retry = SeedCrawling, false, c.now, min(max(2*s.retry, firstRetry), doneRetry)
		if young := p.Flags&wire.CatchingUp != 0; young && known {
			s.state = SeedCatchingUp
		} else if !young {
			s.list, s.listEnds = append(s.list[:0], p.Tips...), c.now+relayTime
		}
		switch {
		case c.hushed():
			s.retry = firstRetry
		case !known, s.state == SeedCatchingUp && c.now-s.firstHeard < seedPatience:
		case s.matched || c.vouchedFor():
			c.match(s)
		default:
			c.callWitnesses(s)
		}
	}
	if !c.rooted {
		c.rooted, c.contact = true, c.now
		c.seekIntroducers()
	}
	if p.Flags&wire.NotServing == 0 {
		c.vouch(root)
	}
	c.greet(root, sighting{cookie: p.Cookie, ours: direct, direct: direct})
}

func (c *Core) match(s *seed) {
	s.state, s.matched, s.list, c.footing = SeedDone, true, nil, true
	s.retry = doneRetry/2 + time.Duration(c.random.Int64N(int64(doneRetry/2)))
}

func (c *Core) rootSilent(root prefix.Host) {
	s := findSeed(c.seeds, root)
	if s == nil {
		return
	}
	s.state, s.asking, s.ended, s.retry = SeedSilent, false, c.now, min(max(2*s.retry, firstRetry), silentRetry)
	if c.now >= s.listEnds {
		s.list = nil
	}
	if s.list != nil {
		l, n := c.readList(forRoot, root, s.list)
		if l.known(n) {
			c.callWitnesses(s)
		}
		c.takeList(l, n)
	}
}

// calledSelf reports whether a pull is the node's own, come back to it. Every
// node of a network may ship with the same seeds, the seeds themselves included.
func (c *Core) calledSelf(from prefix.Host, nonce wire.Nonce) bool {
	s := findSeed(c.seeds, from)
	if s == nil {
		return false
	}
	i := c.findRequest(nonce, from)
	if i < 0 || c.requests[i].purpose != forRoot {
		return false
	}
	c.closeRequest(i)
	s.state, s.asking = SeedSelf, false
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

// recallLost pings a lost host, which may be only a name that liars gave. One that answers is pulled.
func (c *Core) recallLost() {
	needy := c.phase == cutOff || c.pool.Len() < MinPeers
	if len(c.lost) > 0 && (needy || c.random.IntN(lostOdds) == 0) {
		c.ask(c.lost[c.random.IntN(len(c.lost))], job{purpose: forScout}, 0, 0)
	}
}
