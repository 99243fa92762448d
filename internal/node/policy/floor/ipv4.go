package floor

import (
	"fmt"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// Where both address families count, a host with only IPv4 must meet the whole floor with that family alone.
// As IPv6 grows, the right floor closes in on what such a host can reach. A lower floor would be unfair to
// everyone in a split, so the one way out is to count only one family.

// A right floor is over nearPercent of the IPv4 prefixes once 6% of all are IPv6, and too high for them from 11%.
const nearPercent = (100*core.FloorShare + highPercent) / 2

// hasIPv4 reports whether so many IPv4 prefixes let a host serve under some floor.
func hasIPv4(ipv4 int) bool { return ipv4 >= core.MinPeers }

// ShutsOutIPv4 reports whether a floor halts hosts that reach only so many IPv4 prefixes, though a lower one would not.
// They count by sampling, so that starts before the floor is over all of those.
func ShutsOutIPv4(floor, ipv4 int) bool {
	return hasIPv4(ipv4) && floor > core.MinPeers && tooHigh(floor, ipv4)
}

// AmongFamilies revises a verdict for a network in which so many of the live prefixes are of each family.
func (v Verdict) AmongFamilies(ipv4, ipv6 int) Verdict {
	if ipv6 == 0 {
		return v
	}
	v.IPv4, v.IPv6 = ipv4, ipv6
	switch {
	case ShutsOutIPv4(v.Suggested, ipv4):
		v.Action, v.Suggested = Choose, v.Floor
	case ShutsOutIPv4(v.Floor, ipv4):
		v.Action = Lower
	}
	return v
}

// NearsChoice reports whether the right floor leaves hosts with only IPv4 little room, so that Choose will follow if IPv6 grows.
func (v Verdict) NearsChoice() bool {
	return v.Action != Choose && hasIPv4(v.IPv4) && v.Suggested > core.MinPeers && 100*v.Suggested > nearPercent*v.IPv4
}

// Choice returns the settings that announce that a network will count only its larger family.
func (v Verdict) Choice() string {
	family, counted := "ipv4", v.IPv4
	if v.IPv6 > v.IPv4 {
		family, counted = "ipv6", v.IPv6
	}
	return fmt.Sprintf("next-family=%s next-min-prefixes=%d", family, core.RightFloor(counted))
}
