package core

import (
	"slices"
	"time"
)

// This file holds the test of whether the memory spans the whole network.

const (
	// A seed that is not matched may be the only honest one. It is waited for, but
	// not for ever: seeds die, hostile ones can keep quiet or lie, and founders name
	// each other. A node with no measure of the network's size waits nearly as long
	// as it may take to start.
	seedPatience  = 16 * time.Second
	blindPatience = 50 * time.Second
	// lastWord is the time that a seed gets that first answers just in time.
	lastWord = 4 * time.Second
)

// caughtUp reports whether the memory is fair to draw from. A crawl that has run
// out of news shows that, provided that it has met the honest network at all.
func (c *Core) caughtUp() bool {
	tiny := c.pool.Len() < MinPeers
	if !tiny && (c.onTrial() || c.crawling() && !c.intact()) {
		return false
	}
	// When the node's own socket overflows, the answers that fit are the
	// fastest, which are the attackers'.
	return c.vouchedFor() || c.hasFooting() && !c.awaitsSeeds() && (tiny || !c.reach.Deaf())
}

// hasFooting reports whether anything shows that the memory holds more than callers,
// who may all be attackers. Without that, no wait for seeds ends.
func (c *Core) hasFooting() bool { return c.footing || c.cfg.MinPrefixes > 0 || !c.hasSeeds() }

// hasSeeds is false for a founder. A node whose seeds it may not contact is none.
func (c *Core) hasSeeds() bool {
	return c.seedsPending || slices.ContainsFunc(c.seeds, func(s seed) bool { return s.state != SeedSelf })
}

func (c *Core) awaitsSeeds() bool {
	return c.seedsPending && c.now < c.patienceEnds() || slices.ContainsFunc(c.seeds, c.awaits)
}

func (c *Core) awaits(s seed) bool {
	ends := c.patienceEnds()
	if s.heard && s.firstHeard < ends {
		ends = max(ends, s.firstHeard+lastWord)
	}
	return s.usable() && !s.matched && c.now < ends
}

func (c *Core) patienceEnds() Instant { return max(c.contact+seedPatience, c.blindUntil) }

// outgrown reports whether a crawl has found so much that what the node took
// for the network was only a corner of it. Attackers can swell the memory with
// ghosts, so a node that serves believes it only once its draws do, or when a
// seed that it had given up on has just answered.
func (c *Core) outgrown() bool {
	known := max(float64(c.fairSize), c.reach.Usual())
	return float64(c.pool.Len()) > 1.5*known+8*freePrefixes && c.crawling() &&
		(c.phase == filling || c.heardLateSeed() || c.reach.Exceeds(1.25*known))
}

// heardLateSeed reports whether a seed has first answered since the view was drawn.
func (c *Core) heardLateSeed() bool {
	return slices.ContainsFunc(c.seeds, func(s seed) bool {
		return s.heard && s.firstHeard > c.entered-slowestFill && c.now-s.firstHeard < seedPatience
	})
}
