package core

import (
	"cmp"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// SetFloors replaces the floors. The usual size stays, unless they tell of a later loss.
// Only its own operator's word makes a newcomer ignore warnings. Word from a peer may be old, and if it is news it ends them.
func (c *Core) SetFloors(_ Instant, floors Floors) {
	if c.gate.Size.SetFloors(floors) && c.spread.Giver().IsZero() {
		c.gate.Size.Accept()
	}
}

// ResetReach forgets the usual size, so that only the floor is required.
func (c *Core) ResetReach(Instant) { c.gate.Size.Reset() }

// SetSeeds replaces the seeds. Those that stay keep their results.
func (c *Core) SetSeeds(now Instant, hosts []prefix.Host) {
	c.x.Begin(now, nil)
	c.learn.SetSeeds(hosts)
}

// SetServing sets whether the node may be returned as a sample. At until it
// becomes the opposite, or never if that is zero.
func (c *Core) SetServing(serving bool, until Instant) { c.self.SetOffered(serving, until) }

// SetAdvertise replaces the outside addresses, at most one in each family. With none, the address is learned.
func (c *Core) SetAdvertise(now Instant, hosts ...prefix.Host) {
	c.x.Begin(now, nil)
	c.self.SetAdvertised(hosts...)
}

// SetMapped tells the node where its router says that it forwards the node's port from.
func (c *Core) SetMapped(now Instant, host prefix.Host) {
	c.x.Begin(now, nil)
	c.self.SetMapped(host)
}

// SetFamilies changes the address families that the node can send to, as when
// an interface comes up after the start. Zero means both. The node calls nobody in a family that does not count.
func (c *Core) SetFamilies(families prefix.Family) {
	c.x.Routed = cmp.Or(families, bothFamilies) & cmp.Or(c.x.Rules.Family, bothFamilies)
}

// SetRules regroups the memory and the view. A node that serves goes on until its draws show too few prefixes,
// as under a higher floor. One that refuses must not take draws in the old unit for a proof.
func (c *Core) SetRules(now Instant, rules prefix.Rules) {
	c.x.Begin(now, nil)
	// The usual size is of these hosts, which the memory lacks after a start and in a cut.
	kept, old := c.Keep(), c.x.Rules
	before := old.Weigh(kept.Hosts)
	usual := kept.Usual.Convert(reach.Regrouping{
		Live: kept.Live(before), Before: before, After: rules.Weigh(kept.Hosts),
		// A step of the cap comes to all nodes at once, and must not make them all young.
		Step: old.AS != nil && rules.AS != nil && old.Buckets < rules.Buckets && rules.Buckets <= 2*old.Buckets,
	})
	c.x.Rules = rules
	c.regroup()
	if !c.gate.Open() {
		c.gate.Restart(now)
	}
	c.gate.Size.Begin(usual)
}

// Overflowed tells the node that its socket was found full.
func (c *Core) Overflowed(now Instant) {
	c.x.Begin(now, nil)
	c.x.Overflowed()
}

// Strained reports whether the socket has overflowed lately.
func (c *Core) Strained() bool { return c.x.Overflowing() }

// Awaited appends the peers whose replies must get past a full socket.
func (c *Core) Awaited(hosts []prefix.Host) []prefix.Host { return c.x.Awaited(hosts) }
