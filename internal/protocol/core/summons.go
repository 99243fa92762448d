package core

import (
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// anyHost returns the first host of a random cell of the memory, or zero.
func (c *Core) anyHost() prefix.Host {
	var places [memory.Places]prefix.Host
	if _, hosts := c.memory.Draw(memory.Cell(c.x.Random.IntN(c.memory.Cells())), c.x.Random.Uint64(), places[:0]); len(hosts) > 0 {
		return hosts[0]
	}
	return prefix.Host{}
}

// NoteSummoned takes the peers that a Config.Summon has asked.
func (c *Core) NoteSummoned(asked []prefix.Host) { c.self.NoteSummoned(asked) }
