package core

import "github.com/tessellate/peersample/internal/protocol/reach"

// FloorShare is the part of a network's live prefixes that its floor should be.
const FloorShare = reach.FloorShare

// RightFloor returns the floor for a network of so many live prefixes. It is at
// least MinPeers, under which no node serves.
func RightFloor(live int) int { return max(MinPeers, reach.RightFloor(live)) }
