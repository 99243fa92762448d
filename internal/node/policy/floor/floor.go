// Package floor gives the one verdict on whether a floor suits a network. A node's advice,
// its warnings and their alerts, and the census all follow from it, so they can't disagree.
package floor

import (
	"fmt"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// A floor should be four fifths of the live prefixes. Ten points either way are room for a daily swing and for noise.
const (
	lowPercent  = 100*core.FloorShare - 10
	highPercent = 100*core.FloorShare + 10
	// Jump is the growth that by itself makes a right floor too low.
	Jump = 100 * core.FloorShare / lowPercent
)

// Action is what a network's publishers should do about its floor.
type Action int

const (
	// Keep: the floor suits the network.
	Keep Action = iota
	// Raise it to Suggested.
	Raise
	// Lower it to Suggested, but only if the prefixes are lost. In a split that would help attackers.
	Lower
	// Recruit more nodes: the floor is too high, and no node serves with fewer prefixes.
	Recruit
	// Choose one address family: the right floor would halt hosts that have only IPv4. Suggested is then Floor.
	Choose
)

// Verdict is that on one floor.
type Verdict struct {
	Floor, Live int
	// TooLow and TooHigh compare those two, and nothing else.
	TooLow, TooHigh bool
	Action          Action
	// Suggested is the right floor.
	Suggested int
	// IPv4 and IPv6 divide Live, if the network has both. See AmongFamilies.
	IPv4, IPv6 int
}

// Judge compares a floor with the live prefixes.
func Judge(floor, live int) Verdict {
	floor = max(floor, core.MinPeers)
	v := Verdict{Floor: floor, Live: live, TooLow: tooLow(floor, live), TooHigh: tooHigh(floor, live), Suggested: core.RightFloor(live)}
	switch {
	case v.TooHigh && floor == core.MinPeers:
		v.Action = Recruit
	case v.TooHigh:
		v.Action = Lower
	case v.TooLow:
		v.Action = Raise
	}
	return v
}

func tooLow(floor, live int) bool  { return 100*floor < lowPercent*live }
func tooHigh(floor, live int) bool { return 100*floor > highPercent*live }

// Finding says how the floor stands and what follows from that, as a clause in lower case.
func (v Verdict) Finding() string {
	switch {
	case v.Floor > v.Live:
		return fmt.Sprintf("the floor of %d is over the %d live prefixes, so nodes refuse", v.Floor, v.Live)
	case ShutsOutIPv4(v.Floor, v.IPv4):
		return fmt.Sprintf("the floor of %d halts hosts that have only IPv4, which reach %d prefixes", v.Floor, v.IPv4)
	case v.TooHigh:
		return fmt.Sprintf("the floor of %d is over %v%% of the %d live prefixes, so a small loss would halt the network", v.Floor, highPercent, v.Live)
	case v.TooLow:
		return fmt.Sprintf("the floor of %d is under %v%% of the %d live prefixes, so in a split attackers could get over 15%% of the samples", v.Floor, lowPercent, v.Live)
	}
	return fmt.Sprintf("the floor of %d suits %d live prefixes", v.Floor, v.Live)
}
