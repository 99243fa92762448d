package core

import (
	"cmp"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

// Snapshot returns what is worth keeping across a restart. One place of each
// prefix is left out, so that after a long time down a crowded prefix full of
// dead hosts still has room for a live one.
func (c *Core) Snapshot() Snapshot {
	s := Snapshot{Usual: cmp.Or(c.acceptedSize(), c.reach.Usual()), Hosts: make([]prefix.Host, 0, (pool.Places-1)*c.pool.Len())}
	if c.sizeHasAged() {
		// Under a new date, a size that has aged would vouch for a memory that is mostly dead.
		s.Usual, s.Age = c.lastUsual, c.downtime
	}
	if c.acceptedShrink(s.Usual) {
		for host := range c.sightings(0) {
			s.Hosts = append(s.Hosts, host)
		}
		return s
	}
	var places [pool.Places]prefix.Host
	for cell := range c.pool.Cells() {
		_, hosts := c.pool.Hosts(pool.Cell(cell), places[:0])
		s.Hosts = append(s.Hosts, hosts[:min(len(hosts), pool.Places-1)]...)
	}
	return s
}

// acceptedShrink reports whether the operator has accepted a size that leaves the memory mostly dead.
// Draws take minutes to clear it, and a crawl from the slot holders takes seconds.
func (c *Core) acceptedShrink(size float64) bool {
	return (c.accepted && c.phase == serving || c.acceptedSize() > 0) && c.outOfProportion(size) &&
		size >= float64(max(MinPeers, c.cfg.MinPrefixes)) && c.view.Distinct(c.now, MinPeers) == MinPeers
}

func (c *Core) restore(s Snapshot) {
	for _, host := range s.Hosts {
		if c.admits(host) {
			c.pool.Vouch(c.cfg.Rules.Of(host), host)
		}
	}
	c.rememberSize(s.Usual, c.cfg.Downtime)
	c.restored = c.pool.Len()
}
