package advice

import (
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The node warns of a floor beyond these, in percent of the live prefixes.
const (
	lowFloorPercent  = 100 * (core.FloorShare - core.FloorSlack)
	highFloorPercent = 100 * (core.FloorShare + core.FloorSlack)
)

// JudgeFloor says nothing of a count that is still rising, nor against the lowest floor
// there is. Nor does it blame the floor for a cut, where lowering it would help attackers.
func (s *Facts) JudgeFloor() (tooLow, tooHigh bool) {
	live := s.Live
	if s.Refusal != nil {
		if !errors.Is(s.Refusal, core.ErrCutOff) {
			return false, false
		}
		live = max(live, s.Usual)
	}
	tooLow = 100*s.Floor < lowFloorPercent*live
	tooHigh = 100*s.Floor > highFloorPercent*live && s.Floor > core.MinPeers
	return tooLow, tooHigh
}

// floorFault advises a node that serves.
func (s *Facts) floorFault() string {
	switch tooLow, tooHigh := s.JudgeFloor(); {
	case tooLow:
		return fmt.Sprintf("The floor of %d is under %v%% of the %d live prefixes, so in a split attackers could get over 15%% of the samples: fetch the network's newest file, or, if you publish it, raise %s to about %d.",
			s.Floor, lowFloorPercent, s.Live, s.floorSetting(), core.RightFloor(s.Live))
	case tooHigh:
		return fmt.Sprintf("The floor of %d is over %v%% of the %d live prefixes, so a small loss would stop the node: fetch the network's newest file, or, if you publish it, compare peersample census on several nodes.",
			s.Floor, highFloorPercent, s.Live)
	}
	return ""
}

// whyCutOff advises a node that reaches too few prefixes. One node can't tell a loss from
// a split, so it never suggests a lower floor: that is for the network's publishers to decide.
//
// It goes by the refusal's count. Live may also count the peers that were verified
// before the cut, until they expire.
func (s *Facts) whyCutOff() string {
	shortfall := fmt.Sprintf("About %d prefixes answer and %s asks for %d", s.Refusal.Have, s.floorSetting(), s.Floor)
	if s.Refusal.Need > s.Floor {
		shortfall = fmt.Sprintf("About %d of the usual %d prefixes answer", s.Refusal.Have, s.Usual)
	}
	return shortfall + ": check this host's connection and seeds, and wait for a split to heal; if the whole network has halted, fetch its newest file and reload" + s.missingFamily() + "."
}

// floorSetting names the setting whose floor is in force.
func (s *Facts) floorSetting() string {
	switch {
	case s.Floors.Of(s.Families) == 0:
		return "min-prefixes"
	case s.Families == prefix.IPv4:
		return "min-prefixes-ipv4"
	}
	return "min-prefixes-ipv6"
}

// missingFamily is a clause for a host on which only one family works, and which has no floor for it.
func (s *Facts) missingFamily() string {
	switch {
	case s.Floors.Of(s.Families) > 0:
		return ""
	case s.Families == prefix.IPv4:
		return "; no IPv6 peer answers, so if the network has some, get IPv6 working or ask its publishers for min-prefixes-ipv4"
	case s.Families == prefix.IPv6:
		return "; no IPv4 peer answers, so if the network has some, get IPv4 working or ask its publishers for min-prefixes-ipv6"
	}
	return ""
}
