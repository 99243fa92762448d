package core

import "github.com/tessellate/peersample/internal/node/protocol/prefix"

// Rules returns those in force.
func (c *Core) Rules() prefix.Rules { return c.x.Rules }

// SetRules replaces the family, the AS map, its cap and the unit. The prefix lengths must stay.
// Under another unit nothing that the node has counted holds, so it refuses until it has a new proof.
func (c *Core) SetRules(now Instant, rules prefix.Rules) {
	c.x.Begin(now, nil)
	before := c.x.Rules
	c.x.Rules = rules
	c.useMap()
	if rules.Family != before.Family {
		c.SetFamilies(c.routes)
		c.relearn(now, keptWinners)
		c.self.Renew()
	}
	if rules.Unit != before.Unit {
		c.past.met = 0
		c.gate.Size.SetUnit(rules.Unit)
	}
	// A proof's winners are the first view, so none may be from before.
	if rules.Unit != before.Unit || !c.gate.Open() {
		c.gate.Restart(now)
	}
}

// SetBarred sets whether the node refuses since it has no floor in its unit. It still answers its peers, and counts.
func (c *Core) SetBarred(barred bool) { c.barred = barred }

func (c *Core) useMap() { c.memory.UseMap(c.x.Rules.AS, c.x.Rules.Cap) }

// Providers returns how many prefixes the node knows in each AS that has several, dead or alive.
func (c *Core) Providers() map[uint32]float64 { return c.memory.Providers() }
