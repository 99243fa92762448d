package core

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/learn"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Draws forget the dead one by one, which takes minutes after the loss of most of a network. Lists
// name only the living. So a node whose dead are all that keeps it from serving starts afresh.
const (
	// Under leastAnswering of its draws answered, a memory can't fill the view.
	leastAnswering = 0.25
	// relearnAfter is how long that must have lasted, and relearnGap the least time between two fresh starts.
	relearnAfter = 5 * time.Second
	relearnGap   = 2 * time.Minute
)

// shedDead sets the memory aside if that is due. It is then a disk, whose hosts are only ways in.
func (c *Core) shedDead(now Instant) {
	m := &c.gate.Meter
	if c.serving || m.Share() >= leastAnswering || m.Live() < c.gate.Needed() {
		c.relearnAt = max(c.relearnAt, now+relearnAfter)
	}
	if now < c.relearnAt {
		return
	}
	c.relearnAt = now + relearnGap
	var seeds []prefix.Host
	for _, seed := range c.learn.Seeds() {
		seeds = append(seeds, seed.Host)
	}
	c.startLearning(slices.Collect(c.hosts), seeds)
	*c.memory = *memory.New(memory.Capacity, c.x.Random)
	c.useMap()
	for nth := range c.winners.Len() {
		if host := c.winners.Latest(nth); c.x.Admits(host) {
			c.memory.Vouch(c.x.Rules.Of(host), host)
		}
	}
	c.gate.Restart(now)
}

func (c *Core) startLearning(saved, seeds []prefix.Host) {
	c.learn = learn.New(c.x, c.memory, c.view, c.self, learn.Config{Saved: saved, Appeared: c.appeared, Listed: c.noteListed})
	c.learn.SetSeeds(seeds)
}
