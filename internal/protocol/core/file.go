package core

import (
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// File returns the network's file in force, or nil if the local one names no publishers,
// and the peer that gave it, or zero. When its edition changes, the driver applies its
// floors and seeds, calls ResetReach, and keeps the chain.
func (c *Core) File() (*netfile.File, prefix.Host) { return c.spread.Newest() }

// SetChain replaces the chain of files, as when the local one has changed. It may be nil.
func (c *Core) SetChain(now Instant, chain *netfile.Chain) {
	c.x.Begin(now, nil)
	c.spread.SetChain(chain)
}

// Publish puts a signed file in force and passes it on, or says why not. The node must have a chain.
func (c *Core) Publish(now Instant, signed []byte) error {
	c.x.Begin(now, nil)
	return c.spread.Take(signed, prefix.Host{})
}
