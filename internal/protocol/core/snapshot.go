package core

import (
	"iter"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Snapshot returns what is worth keeping across a restart. Until the node has served,
// that is what it was started with: half a crawl must not replace a whole memory.
func (c *Core) Snapshot() Snapshot {
	s, hosts, most := c.Keep()
	s.Hosts = slices.AppendSeq(make([]prefix.Host, 0, most), hosts)
	return s
}

// Keep is Snapshot for a caller that copies the hosts itself, before it uses the core again. Most bounds their number.
func (c *Core) Keep() (s Snapshot, hosts iter.Seq[prefix.Host], most int) {
	usual := c.gate.Size.Lasting()
	s = Snapshot{Usual: usual.All, ShrunkAt: usual.ShrunkAt, Served: usual.Served, Live: c.gate.Meter.Live()}
	if held := c.memory.Len(); c.x.Rules.AS != nil && held > 0 {
		// A weight counts the buckets that hosts fill on average, and the meter those that they happen to fill.
		s.Live *= c.x.Rules.Weigh(c.hosts) / float64(held)
	}
	if len(c.learn.Saved()) > 0 {
		s.Live = max(s.Live, c.savedLive)
	}
	if c.past.whole != nil {
		all := c.withMissing(c.Known())
		return s, slices.Values(all), len(all)
	}
	hosts, most = c.known()
	return s, hosts, most
}

// Known returns the hosts that the node knows now. Snapshot adds those that it has lost since it had its usual size.
func (c *Core) Known() []prefix.Host {
	hosts, _ := c.known()
	return slices.Collect(hosts)
}

func (c *Core) known() (hosts iter.Seq[prefix.Host], most int) {
	if saved := c.learn.Saved(); len(saved) > 0 {
		return slices.Values(saved), len(saved)
	}
	return c.hosts, memory.Places * c.memory.Len()
}

// remembered counts the prefixes in the memory, or those of the disk while they are more.
func (c *Core) remembered() int {
	return max(c.memory.Len(), c.learn.SavedPrefixes())
}

// hosts yields all that the memory holds.
func (c *Core) hosts(yield func(prefix.Host) bool) {
	var places [memory.Places]prefix.Host
	for cell := range c.memory.Cells() {
		_, hosts := c.memory.Hosts(memory.Cell(cell), places[:0])
		for _, host := range hosts {
			if !yield(host) {
				return
			}
		}
	}
}

// regroup sorts the memory's hosts into the prefixes of the rules that are now in force.
func (c *Core) regroup() {
	hosts := slices.Collect(c.hosts)
	*c.memory = *memory.New(memory.Capacity, c.x.Random)
	for _, host := range hosts {
		if c.x.Admits(host) {
			c.memory.Hear(c.x.Rules.Of(host), host)
		}
	}
}
