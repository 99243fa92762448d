package core

import (
	"cmp"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Rules returns those in force.
func (c *Core) Rules() prefix.Rules { return c.x.Rules }

// SetRules replaces the family, the AS map, its cap and the unit. The prefix lengths must stay.
// Under another unit nothing that the node has counted holds, so it refuses until it has a new proof.
func (c *Core) SetRules(now Instant, rules prefix.Rules) {
	c.x.Begin(now, nil)
	before := c.x.Rules
	c.x.Rules = rules
	c.useMap()
	// A node that is barred only adds a family, and may find nobody there. It then keeps its count, by which a cure is judged.
	afresh := rules.Unit != before.Unit || rules.Family != before.Family && c.past.families&^cmp.Or(rules.Family, bothFamilies) != 0
	if rules.Family != before.Family {
		c.SetFamilies(c.routes)
		c.keepFormer(c.winners.All())
		if afresh {
			c.relearn(now, keptWinners)
		}
		c.self.Renew()
	}
	if rules.Unit != before.Unit {
		c.past.met = 0
		c.gate.Size.SetUnit(rules.Unit)
	}
	// A proof's winners are the first view, so none may be from before.
	if afresh || !c.gate.Open() {
		c.gate.Restart(now)
	}
}

// SetStatedCap is as [reach.Size.SetCap]. The cap of the rules may only follow a floor, which is nobody's word on the sizes.
func (c *Core) SetStatedCap(limit float64) { c.gate.Size.SetCap(limit) }

// SetBarred sets whether the node refuses since it has no floor in its unit. It still answers its peers, and counts.
// But it keeps and states no size, since that would be in no unit that others have.
func (c *Core) SetBarred(barred bool) {
	c.barred = barred
	c.gate.Size.SetBlind(barred)
}

func (c *Core) useMap() { c.memory.UseMap(c.x.Rules.AS, c.x.Rules.Cap) }

// Providers returns how many prefixes the node knows in each AS that has several, dead or alive.
func (c *Core) Providers() map[uint32]float64 { return c.memory.Providers() }
