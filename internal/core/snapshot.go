package core

import (
	"github.com/tessellate/peersample/internal/learn"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

// Snapshot returns what is worth keeping across a restart. One place of each
// prefix is left out, so that after a long time down a crowded prefix full of
// dead hosts still has room for a live one.
func (c *Core) Snapshot() Snapshot {
	usual := c.gate.Size.Lasting()
	s := Snapshot{Usual: usual.All, UsualIPv6: usual.IPv6, Floors: usual.Floors, Served: usual.Served, Hosts: make([]prefix.Host, 0, (pool.Places-1)*c.pool.Len())}
	var places [pool.Places]prefix.Host
	for cell := range c.pool.Cells() {
		_, hosts := c.pool.Hosts(pool.Cell(cell), places[:0])
		s.Hosts = append(s.Hosts, hosts[:min(len(hosts), pool.Places-1)]...)
	}
	return s
}

// restore replaces the memory.
func (c *Core) restore(hosts []prefix.Host) {
	*c.pool = *pool.New(pool.Capacity, c.x.Random, func(h prefix.Host) uint8 { return learn.Bucket(&c.x.Rules, h) })
	for _, host := range hosts {
		if c.x.Admits(host) {
			c.pool.Vouch(c.x.Rules.Of(host), host)
		}
	}
}
