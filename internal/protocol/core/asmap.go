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

// SetCap replaces Rules.Cap.
func (c *Core) SetCap(limit float64) {
	c.x.Rules.Cap = limit
	c.useMap()
}

func (c *Core) useMap() { c.memory.UseMap(c.x.Rules.AS, c.x.Rules.Cap) }

// Providers returns how many prefixes the node knows in each AS that has several, dead or alive.
func (c *Core) Providers() map[uint32]float64 { return c.memory.Providers() }
