package reach

import (
	"errors"
	"fmt"
	"math"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// FloorShare is the part of a network's live prefixes that its floor should be.
//
// Attackers in a tenth of the network then hold at most an eighth of any set of
// prefixes that meets the floor. That is their mean share. The 2.5 points left under
// 15% are for luck, which gives the worst of 50,000 nodes 2.3 more over 5 minutes.
const FloorShare = 4.0 / 5

// RightFloor returns the floor for a network of so many live prefixes, rounded up.
func RightFloor(live int) int { return int(math.Ceil(FloorShare * float64(live))) }

// Floors are the fewest live prefixes with which a node serves.
type Floors struct {
	// All counts the prefixes of both address families.
	All int
	// IPv4 and IPv6 replace All while only that family works. Zero means none.
	IPv4, IPv6 int
}

// Check returns what is wrong with the floors, by the names of their settings.
//
// A family's floor must be at least half of All. Attackers can put all their prefixes
// in one family, and can make the other one silent by being a node's only seeds.
func (f Floors) Check() error {
	return errors.Join(
		checkRange("min-prefixes", f.All),
		checkFamily("min-prefixes-ipv4", f.IPv4, f.All),
		checkFamily("min-prefixes-ipv6", f.IPv6, f.All),
	)
}

func checkRange(setting string, floor int) error {
	if floor < 0 || floor > math.MaxInt32 {
		return fmt.Errorf("%s %d: must not be negative, or over %d", setting, floor, math.MaxInt32)
	}
	return nil
}

func checkFamily(setting string, floor, all int) error {
	if floor > 0 && floor < all-floor {
		return fmt.Errorf("%s %d: must be at least half of min-prefixes (%d), since attackers can put all their prefixes in so small a family: "+
			"remove the setting, or fetch the network's newest file; a host that has only that family then refuses", setting, floor, all)
	}
	return checkRange(setting, floor)
}

// Of returns the floor for a host on which only this family works, or zero if there is none.
func (f Floors) Of(family prefix.Family) int {
	switch family {
	case prefix.IPv4:
		return f.IPv4
	case prefix.IPv6:
		return f.IPv6
	}
	return 0
}
