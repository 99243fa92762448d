package core

import "github.com/tessellate/peersample/internal/protocol/reach"

// FloorShare is the part of a network's live prefixes that its floor should be.
const FloorShare = reach.FloorShare

// FloorSlack is how far from FloorShare a floor may be before it is called too low or
// too high. Ten points are room for a daily swing and for noise.
const FloorSlack = 0.1

// RightFloor returns the floor for a network of so many live prefixes. It is at
// least MinPeers, under which no node serves.
func RightFloor(live int) int { return max(MinPeers, reach.RightFloor(live)) }
