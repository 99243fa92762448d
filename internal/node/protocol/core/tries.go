package core

import "github.com/tessellate/peersample/internal/node/protocol/reach"

// Tries returns a copy of the node's count of its latest tries.
func (c *Core) Tries() *reach.Meter { return new(c.gate.Meter) }
