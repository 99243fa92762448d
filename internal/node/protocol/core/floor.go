package core

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// FloorShare is the part of a network's live prefixes that its floor should be.
const FloorShare = reach.FloorShare

// UsualPace is the samples a second of a caller that states none.
const UsualPace = reach.UsualPace

// LeastShare is the part with which a node can serve if it is asked for enough.
const LeastShare = reach.LeastShare

// RightFloor returns the floor for a network of so many live prefixes. It is at
// least MinPeers, under which no node serves.
func RightFloor(live int) int { return max(MinPeers, reach.RightFloor(live)) }

// SetWallClock corrects the date, which only tells how old the floor's confirmation is.
func (c *Core) SetWallClock(now time.Time) { c.gate.Size.SetWallClock(now) }

// WallClock returns the date that the node goes by.
func (c *Core) WallClock() time.Time { return c.gate.Size.WallClock() }

// Lapsed reports whether the floor was confirmed, but not lately.
func (c *Core) Lapsed() bool { return c.gate.Size.Lapsed() }
