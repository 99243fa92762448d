package core

import (
	"slices"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

// A node that has lost its disk is still drawn by those who knew it. If its honest seeds
// are out, they are its only way back, so it pulls from callers in prefixes that it lacks.
// They prove nothing, and their lists are audited like any other. Attackers want to keep
// it busy with their own, so each prefix gets one turn.

// reviewCallers decides whether callers are worth a pull: while the node has nothing
// better to follow, and its seeds leave a doubt that its size does not settle.
func (c *Core) reviewCallers() {
	idle := !c.crawling() || !c.rooted && c.now-c.entered > firstDraws
	doubt := c.seedsPending || slices.ContainsFunc(c.seeds, func(s seed) bool { return s.state != SeedSelf && !s.matched })
	// Whoever knew the node forgets it in minutes.
	young := c.phase < filling || c.now-c.contact < doneRetry
	c.followsCallers = idle && doubt && young && !c.reach.Exceeds(beyondAttackers)
}

// wantsListOf reports whether a caller would be followed, once its address is proven.
func (c *Core) wantsListOf(caller prefix.Host) bool {
	if !c.followsCallers || len(c.leads) >= maxLeads/2 {
		return false
	}
	key := c.cfg.Rules.Of(caller)
	return c.pool.Classify(key, caller) == pool.NewPrefix && !c.turns.Has(c.now, uint64(key), turnLead)
}

func (c *Core) followCaller(caller prefix.Host) {
	c.turns.Add(c.now, uint64(c.cfg.Rules.Of(caller)), turnLead)
	c.addLead(trail{informant: informant{host: caller}})
}
