package reach

import "math"

// FloorShare is the part of a network's live prefixes that its floor should be.
//
// Attackers in a tenth of the network then hold at most an eighth of any set of
// prefixes that meets the floor. That is their mean share. The 2.5 points left under
// 15% are for luck, which gives the worst of 50,000 nodes 2.3 more over 5 minutes.
const FloorShare = 4.0 / 5

// Floors are the fewest live prefixes with which a node serves: in all, and
// while only one family works. A family's floor may be zero, for none.
type Floors struct{ All, IPv4, IPv6 int }

// RightFloor returns the floor for a network of so many live prefixes, rounded up.
func RightFloor(live int) int { return int(math.Ceil(FloorShare * float64(live))) }
