package core

import (
	"time"

	"github.com/tessellate/peersample/internal/pool"
)

const (
	// beyondAttackers is clearly more prefixes than a tenth of the largest network.
	beyondAttackers = pool.Capacity / 8
	// In longDowntime a network may have grown until its attackers alone are as
	// many as the node remembers.
	longDowntime = 7 * 24 * time.Hour
	// In shortDowntime it has hardly grown, and attackers hold at most an eighth of intactShare of it.
	shortDowntime = 10 * time.Minute
	intactShare   = 0.8
)

// formerSize is what a node knew of the network's size before it stopped serving.
// Reaching as much again spares it the waits of a newcomer.
type formerSize struct {
	// lastUsual is the usual number of prefixes before a restart or a split, or the one
	// that reset-reach accepted. downtime is how long the node has been down since.
	lastUsual float64
	downtime  time.Duration
	// restored is how many prefixes were then read from disk, or remembered through a suspend.
	restored int
}

// rememberSize notes the usual number of prefixes as it was a while ago, unless
// the node has not served since it noted one that has aged.
func (c *Core) rememberSize(usual float64, ago time.Duration) {
	if !c.sizeHasAged() {
		c.formerSize = formerSize{lastUsual: usual}
	}
	c.downtime += ago
}

func (c *Core) sizeHasAged() bool { return c.lastUsual > 0 && c.downtime > 0 }

// renewSize replaces a size that has aged, now that the node serves.
func (c *Core) renewSize() {
	if c.sizeHasAged() {
		c.downtime = 0
		c.rememberSize(c.reach.Usual(), 0)
	}
}

// acceptedSize is the size that the operator has accepted, until the node has served and so learnt its own.
func (c *Core) acceptedSize() float64 {
	if c.accepted && c.reach.Usual() == 0 {
		return c.lastUsual
	}
	return 0
}

// intact reports whether a node that was away only briefly still reaches nearly
// all that it did. Its crawl then has too little to add to be waited for. A memory
// far over that size shows that the size is out of date.
func (c *Core) intact() bool {
	return c.downtime < shortDowntime && len(c.leads) == 0 && !c.outOfProportion(c.lastUsual) && c.reach.Exceeds(intactShare*c.lastUsual)
}

// outOfProportion reports whether the memory is far larger than a network of this size.
func (c *Core) outOfProportion(size float64) bool { return float64(c.pool.Len()) >= 1.5*size }

// vouchedFor reports whether the node knows, without its seeds' word, that it is
// not among attackers alone. They stay when honest hosts move, and a size may have
// faded to what they could make up, so most of an old memory must answer in any case.
func (c *Core) vouchedFor() bool {
	enough := float64(beyondAttackers)
	if c.lastUsual > 0 && c.downtime < longDowntime {
		enough = min(enough, DefaultMinReach*c.lastUsual)
	}
	return c.accepted || c.reach.Exceeds(max(enough, DefaultMinReach*float64(c.restored)))
}

// needsNoSeed reports whether the node reaches enough to do without a seed that answers.
func (c *Core) needsNoSeed() bool {
	return c.lastUsual > 0 && c.reach.Exceeds(DefaultMinReach*c.lastUsual/2) || c.reach.Exceeds(beyondAttackers) || c.outgrewItsSide()
}
