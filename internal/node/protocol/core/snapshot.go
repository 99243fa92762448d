package core

import (
	"iter"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Snapshot returns what is worth keeping across a restart. Until the node has served,
// that is what it was started with: half a crawl must not replace a whole memory.
func (c *Core) Snapshot() Snapshot {
	s, hosts, most := c.Keep()
	s.Hosts = slices.AppendSeq(make([]prefix.Host, 0, most), hosts)
	return s
}

// Keep is Snapshot for a caller that copies the hosts itself, before the core is used again. Most bounds their number.
func (c *Core) Keep() (withoutHosts Snapshot, hosts iter.Seq[prefix.Host], most int) {
	hosts, most = c.known()
	return Snapshot{Usual: c.gate.Size.Lasting(), Met: uint32(c.past.met)}, hosts, most
}

func (c *Core) known() (hosts iter.Seq[prefix.Host], most int) {
	if saved, count := c.learn.Saved(); count > 0 {
		return saved, count
	}
	return c.hosts, memory.Places * c.memory.Len()
}

// remembered counts the prefixes in the memory, or those of the disk while they are more.
func (c *Core) remembered() int {
	return max(c.memory.Len(), c.learn.SavedPrefixes())
}

// Prefixes returns those that the node draws from, and their share of all that it has heard of.
func (c *Core) Prefixes() (keys []prefix.Key, held float64) {
	return slices.AppendSeq(make([]prefix.Key, 0, c.memory.Len()), c.memory.Prefixes), c.memory.Held()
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
