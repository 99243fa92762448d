package census

import "github.com/tessellate/peersample/internal/protocol/core"

// promisedShare is the most of a network's prefixes that attackers may hold.
const promisedShare = 0.1

// FamilyFloor is the floor to publish for hosts on which only one address family works.
type FamilyFloor struct {
	// Family is "IPv4" or "IPv6", and Setting is the floor's name in a network's file.
	Family, Setting string
	Floor           int
	// AttackerShare is what attackers get of such a host's samples if they hold a tenth of
	// the network, all of it in this family. It rises to ShareAtFloor before the host refuses.
	AttackerShare, ShareAtFloor float64
}

// SuggestedFamilyFloor returns the floor for the larger family. The smaller gets none, since
// attackers could fill it. The result is false unless both families have been drawn.
func (r *Report) SuggestedFamilyFloor() (FamilyFloor, bool) {
	if r.LiveIPv4 <= 0 || r.LiveIPv6 <= 0 {
		return FamilyFloor{}, false
	}
	f := FamilyFloor{Family: "IPv4", Setting: "min-prefixes-ipv4"}
	if r.LiveIPv6 > r.LiveIPv4 {
		f = FamilyFloor{Family: "IPv6", Setting: "min-prefixes-ipv6"}
	}
	larger, both := max(r.LiveIPv4, r.LiveIPv6), r.LiveIPv4+r.LiveIPv6
	// As a part of the whole floor, rounded up, it is at least the half that nodes accept.
	f.Floor = (r.SuggestedMinPrefixes*larger + both - 1) / both
	f.AttackerShare = promisedShare * float64(both) / float64(larger)
	f.ShareAtFloor = f.AttackerShare / core.FloorShare
	return f, true
}
