package core

import (
	"slices"
	"time"
)

// This file holds the tests of whether the memory spans the whole network.

const (
	// A seed that is silent or is itself catching up may be the only honest one.
	// It is waited for, but not for ever: seeds die, hostile ones can keep quiet,
	// and founders name each other. A node that has no idea of the network's size
	// waits for a silent one nearly as long as it may take to start.
	blindPatience      = 50 * time.Second
	silentPatience     = 8 * time.Second
	catchingUpPatience = 16 * time.Second
	// An attacker can keep a crawl going by dripping news. So once a node has been
	// in contact for joinDeadline, and has reached enough for leastCatchUp, it only
	// waits for its memory to settle, and for that no longer than joinDeadline
	// (blindPatience, if it has no required size).
	joinDeadline = 20 * time.Second
	leastCatchUp = 5 * time.Second
	// The memory has settled when it has grown by under one part in settledRatio
	// in settledTicks seconds.
	settledRatio = 25
	settledTicks = 2
	// blindTicks outlasts the slowest wave of a crawl.
	blindTicks = 7
)

func (c *Core) hasSeeds() bool {
	for i := range c.seeds {
		if state := c.seeds[i].state; state != SeedNotAdmitted && state != SeedSelf {
			return true
		}
	}
	return c.seedsPending
}

func (c *Core) settled() bool { return c.steadyFor(settledTicks) }

func (c *Core) steadyFor(ticks int) bool {
	before := c.sizes[ticks]
	return c.pool.Len() <= before+before/settledRatio+freePrefixes
}

// waitedEnough reports whether to stop waiting for crawls that attackers may be
// prolonging. A node with no required size can't tell those from an honest
// crawl on a slow link, except that the honest one keeps adding prefixes.
func (c *Core) waitedEnough() bool {
	waited := c.now - c.entered
	if c.reach.Required() < 1 {
		return waited > leastCatchUp && c.steadyFor(blindTicks) || waited > blindPatience
	}
	return waited > leastCatchUp && c.settled() || waited > joinDeadline
}

// hearsEnough reports whether most draws answer, for a node with no other
// measure of its reach. When its own socket overflows, the answers that fit are
// the fastest, which are the attackers'.
func (c *Core) hearsEnough() bool {
	return c.reach.Required() >= 1 || c.accepted || !c.reach.Deaf()
}

// knowsSize reports whether the node reaches most of what it reached before its
// restart. It is then not surrounded, whatever its seeds say.
func (c *Core) knowsSize() bool { return c.lastKnown > 0 && c.reach.Live() >= c.lastKnown }

// awaitsSilentSeed reports whether a seed that has not answered is still waited for.
func (c *Core) awaitsSilentSeed() bool {
	patient := c.now-c.contact < silentPatience || c.now < c.blindUntil
	return patient && !c.knowsSize() &&
		(c.seedsPending || slices.ContainsFunc(c.seeds, func(s seed) bool { return s.state == SeedSilent && !s.heard }))
}

// caughtUp reports whether every root that answers has had its say.
func (c *Core) caughtUp() bool {
	if c.crawls[memoryCrawl].running || c.crawls[groundCrawl].running {
		return false
	}
	return c.knowsSize() || !slices.ContainsFunc(c.seeds, func(s seed) bool {
		return s.state == SeedCrawling || s.state == SeedCatchingUp && c.now-s.firstHeard < catchingUpPatience
	})
}

// outgrown reports whether a crawl has found so much that what the node took
// for the network was only a corner of it. Attackers can swell the memory with
// ghosts, so a node that serves believes it only once its draws do, or when a
// seed that it had given up on has just answered.
func (c *Core) outgrown() bool {
	known := max(float64(c.fairSize), c.reach.Usual())
	return float64(c.pool.Len()) > 1.5*known+8*freePrefixes && c.crawling() &&
		(c.phase == filling || c.heardLateSeed() || c.reach.Exceeds(1.25*known))
}

func (c *Core) heardLateSeed() bool {
	return slices.ContainsFunc(c.seeds, func(s seed) bool {
		return s.heard && s.firstHeard > c.entered && c.now-s.firstHeard < crawlDeadline
	})
}
