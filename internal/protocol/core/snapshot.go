package core

import (
	"iter"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// Snapshot returns what is worth keeping across a restart. Until the node has served,
// that is what it was started with: half a crawl must not replace a whole memory.
func (c *Core) Snapshot() Snapshot {
	k := c.Keep()
	var weight float64
	if k.livePerWeight > 0 {
		weight = c.x.Rules.Weigh(k.Hosts)
	}
	return Snapshot{
		Hosts: slices.AppendSeq(make([]prefix.Host, 0, k.Most), k.Hosts),
		Usual: k.Usual.All, ShrunkAt: k.Usual.ShrunkAt, Served: k.Usual.Served, Accepted: k.Usual.Accepted,
		Live: k.Live(weight), Met: k.Met,
	}
}

// Kept is a Snapshot whose hosts have yet to be copied and weighed. Only the copying needs the core.
type Kept struct {
	Usual reach.Usual
	Met   uint32
	// Hosts is good until the core is used again. Most bounds their number.
	Hosts iter.Seq[prefix.Host]
	Most  int
	// One of these two is zero.
	live, livePerWeight float64
}

// Live returns how many of the hosts' prefixes last answered, given what the hosts weigh.
func (k *Kept) Live(weight float64) float64 { return k.live + k.livePerWeight*weight }

// Keep is Snapshot for a caller that copies the hosts itself.
func (c *Core) Keep() Kept {
	k := Kept{Usual: c.gate.Size.Lasting(), Met: uint32(c.past.met), live: c.gate.Meter.Live()}
	k.Hosts, k.Most = c.known()
	if c.past.whole != nil {
		all := c.withMissing(c.Known())
		k.Hosts, k.Most = slices.Values(all), len(all)
	}
	onDisk := len(c.learn.Saved()) > 0
	if held := c.memory.Len(); c.x.Rules.AS != nil && held > 0 {
		// A weight counts the buckets that hosts fill on average, and the meter those that they happen to fill.
		share := k.live / float64(held)
		if onDisk || c.past.whole != nil {
			k.live = share * c.x.Rules.Weigh(c.hosts)
		} else {
			k.live, k.livePerWeight = 0, share // the hosts are the memory's
		}
	}
	if onDisk {
		k.live = max(k.live, c.savedLive)
	}
	return k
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
