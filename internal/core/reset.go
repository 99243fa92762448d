package core

import (
	"github.com/tessellate/peersample/internal/pool"
)

// ResetReach accepts the network now in reach as the usual one, even if
// seeds are silent.
func (c *Core) ResetReach(now Instant) {
	c.now, c.formerSize = now, formerSize{}
	// With fewer holders the dead may be the only way back, and under min-prefixes nothing is accepted.
	if c.phase == cutOff && c.view.Distinct(now, MinPeers) == MinPeers && c.reach.Live() >= float64(c.cfg.MinPrefixes) {
		c.startAfresh()
	}
	if c.pool.Len() > 0 {
		c.rooted, c.accepted, c.warnings = true, true, 0
	}
	c.reach.Reset(now)
}

// startAfresh forgets all but the slot holders, and crawls from them. Draws would
// take minutes to clear a memory that is mostly dead.
func (c *Core) startAfresh() {
	c.pool = pool.New(pool.Capacity, c.random)
	for host, seen := range c.sightings(0) {
		c.vouch(host)
		c.addLead(trail{informant: c.informant(host, seen)})
	}
	c.rejoin()
}
