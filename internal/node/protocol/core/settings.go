package core

import (
	"cmp"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// SetFloors replaces the floor and its confirmation.
func (c *Core) SetFloors(_ Instant, floors Floors) { c.gate.Size.SetFloors(floors) }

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

// SetService replaces what the node says of its application. It keeps the key.
func (c *Core) SetService(port uint16, key []byte) { c.x.SetService(port, key) }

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
	c.routes = families
	c.x.Routed = cmp.Or(families, bothFamilies) & cmp.Or(c.x.Rules.Family, bothFamilies)
}

// Overflowed tells the node that its socket was found full.
func (c *Core) Overflowed(now Instant) {
	c.x.Begin(now, nil)
	c.x.Overflowed()
}

// Vouches reports whether a packet proves its source, or else has the form of a reply.
func (c *Core) Vouches(from prefix.Host, packet []byte) (proven, isReply bool) {
	return c.x.Vouches(from, packet)
}

// Strained reports whether the socket has overflowed lately.
func (c *Core) Strained() bool { return c.x.Overflowing() }

// Awaited appends the peers whose replies must get past a full socket.
func (c *Core) Awaited(hosts []prefix.Host) []prefix.Host { return c.x.Awaited(hosts) }
