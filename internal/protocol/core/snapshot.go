package core

import (
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Snapshot returns what is worth keeping across a restart. Until the node has served,
// that is what it was started with: half a crawl must not replace a whole memory.
func (c *Core) Snapshot() Snapshot {
	usual := c.gate.Size.Lasting()
	hosts := c.learn.Saved()
	if len(hosts) == 0 {
		hosts = c.hosts()
	}
	return Snapshot{Usual: usual.All, UsualIPv6: usual.IPv6, Floors: usual.Floors, Served: usual.Served, Hosts: hosts}
}

// remembered counts the prefixes in the memory, or those of the disk while they are more.
func (c *Core) remembered() int {
	return max(c.memory.Len(), c.learn.SavedPrefixes())
}

// hosts returns all that the memory holds.
func (c *Core) hosts() []prefix.Host {
	hosts := make([]prefix.Host, 0, memory.Places*c.memory.Len())
	for cell := range c.memory.Cells() {
		_, hosts = c.memory.Hosts(memory.Cell(cell), hosts)
	}
	return hosts
}

// regroup sorts the memory's hosts into the prefixes of the rules that are now in force.
func (c *Core) regroup() {
	hosts := c.hosts()
	*c.memory = *memory.New(memory.Capacity, c.x.Random)
	for _, host := range hosts {
		if c.x.Admits(host) {
			c.memory.Hear(c.x.Rules.Of(host), host)
		}
	}
}
