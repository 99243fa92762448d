package core

import "net/netip"

// SetMap replaces Rules.AS. The prefixes, the view and the usual size stay, and later draws are made under the new map.
func (c *Core) SetMap(now Instant, lookup func(netip.Addr) uint32) {
	c.x.Rules.AS = lookup
	c.useMap()
	if !c.gate.Open() {
		// A proof's winners are the first view, so none may be from before.
		c.gate.Restart(now)
	}
}

func (c *Core) useMap() {
	c.memory.UseMap(c.x.Rules.AS)
	c.memory.SetRequired(c.gate.Size.Required())
}

// Providers returns how many prefixes the node knows in each AS that has several, dead or alive.
func (c *Core) Providers() map[uint32]float64 { return c.memory.Providers() }

// CountFactor returns by what the count of prefixes would be multiplied if the node required just
// so many, since the cap on an AS follows that number. It is 1 unless an AS is over either cap.
func (c *Core) CountFactor(required int) float64 {
	before := c.memory.Population()
	if before == 0 {
		return 1
	}
	defer c.memory.SetRequired(c.gate.Size.Required())
	c.memory.SetRequired(float64(required))
	return c.memory.Population() / before
}
