package reach

import "math"

// FloorShare is the part of a network's live prefixes that its floor should be.
//
// Attackers in a tenth of the network then hold at most an eighth of any set of
// prefixes that meets the floor. That is their mean share. The 2.5 points left under
// 15% are for luck, which gives the worst of 50,000 nodes 2.3 more over 5 minutes.
const FloorShare = 4.0 / 5

// RightFloor returns the floor for a network of so many live prefixes, rounded up.
func RightFloor(live int) int { return int(math.Ceil(FloorShare * float64(live))) }

// Floors are what a network says of its size.
type Floors struct {
	// All is the fewest live prefixes with which a node serves. It counts both address families, whichever
	// of them work: attackers can put all their prefixes in one, so a lower floor for that would not be fair.
	All int
	// ShrunkAt rises each time that the network's publishers accept a lasting loss.
	ShrunkAt uint32
}
