package core

import "math"

// A newcomer knows no usual reach, so by itself it would take its side of a split
// for the whole network. Its peers know better, and say so in their answers.
//
// Attackers can say it too. But if a fifth of a fair view does, then either honest
// nodes are cut off or attackers hold a fifth of it, and refusing is right both ways.
const (
	warnRatio = 5
	// Attackers are a fifth of one view in 10,000, so a second must confirm it, by one in confirmRatio.
	trustedWarnings = 2
	confirmRatio    = 7
	// A warning stands until fewer than one in clearRatio give it.
	clearRatio = 8
	// Draws that warn by suspectSigmas more than attackerShare count as a first view that did.
	attackerShare = 0.1
	suspectSigmas = 4
)

// rumour counts the warnings in the draws that a node makes while it waits. On a small side the
// honest are few, and one view can miss them, but a wait for a seed brings ten times as many draws.
type rumour struct {
	draws, warnings float64
	// size is that of the memory when the count began.
	size int
}

// noteWarning counts a draw's answer. Attackers are most of a young memory, so the count restarts
// as that grows. It stands still while a view fills, or an unlucky one would lower its own bar.
func (c *Core) noteWarning(seen sighting) {
	if c.phase == filling {
		return
	}
	r := &c.rumour
	if size := c.pool.Len(); size > r.size+r.size/16 {
		*r = rumour{size: size}
	}
	if r.draws++; seen.warns {
		r.warnings++
	}
}

// suspects reports whether the node has had a first warning.
func (c *Core) suspects() bool {
	r := &c.rumour
	return c.warnings > 0 || r.draws > usualSlots &&
		r.warnings > attackerShare*r.draws+suspectSigmas*math.Sqrt(attackerShare*(1-attackerShare)*r.draws)
}

// warns reports whether the node tells its challengers that it has lost much of the network.
func (c *Core) warns() bool {
	return c.phase == cutOff && c.reach.Live() < DefaultMinReach*c.reach.Usual()
}

// heedsWarnings reports whether the node has to rely on its peers. A usual size that
// has aged for long would let a deep split pass.
func (c *Core) heedsWarnings() bool {
	return (c.reach.Usual() < MinPeers || c.downtime > longSleep) && !c.accepted
}

// warnedByOneIn reports whether so many slot holders warn a node that heeds them.
func (c *Core) warnedByOneIn(ratio int) bool { return c.heedsWarnings() && c.oneInWarns(ratio) }

func (c *Core) oneInWarns(ratio int) bool {
	holders, warnings := 0, 0
	for _, seen := range c.sightings(0) {
		if holders++; seen.warns {
			warnings++
		}
	}
	return ratio*warnings > holders
}

// warned reports whether the node refuses on its peers' word.
func (c *Core) warned() bool { return c.phase == catchingUp && c.warnings >= trustedWarnings }

// reachShare is the reach that the node states. A warned one knows only that it is low.
func (c *Core) reachShare() float64 {
	switch {
	case c.warned():
		return 0
	case c.phase == cutOff && c.acceptedSize() > 0:
		return min(c.reach.Live()/c.acceptedSize(), 1)
	}
	return c.reach.Share()
}

// viewWarns reports whether a fresh view is a reason not to serve.
func (c *Core) viewWarns() bool {
	return c.warnedByOneIn(warnRatio) || c.suspects() && c.warnedByOneIn(confirmRatio)
}

// followWarning pulls from a holder that warns. On a small side most drawn peers are
// attackers, who end the crawl before it has found enough honest nodes to be believed.
func (c *Core) followWarning() {
	if c.phase != catchingUp || c.crawling() || c.warned() {
		return
	}
	for host, seen := range c.sightings(c.now - usualTenure/2) {
		if seen.warns {
			c.addLead(trail{informant: c.informant(host, seen)})
			return
		}
	}
}

// heedWarning handles a first view that warns.
func (c *Core) heedWarning() {
	if c.warnings++; c.warnings < trustedWarnings {
		c.refill()
	} else {
		c.enter(catchingUp)
	}
}

// reviewWarning starts the join again once the peers have healed, since the seeds
// were matched against one side only.
func (c *Core) reviewWarning() {
	if !c.warnedByOneIn(clearRatio) {
		c.warnings, c.footing = 0, false
		c.rejoin()
	}
}

// outgrewItsSide reports whether a newcomer reaches more than all that it knew when it
// was warned. That stands in for a seed, which may have left during the split.
func (c *Core) outgrewItsSide() bool {
	return c.lastUsual == 0 && c.fairSize >= MinPeers && c.reach.Exceeds(float64(c.fairSize))
}
