package advice

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tessellate/peersample/internal/policy/floor"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// JudgeFloor has no verdict while the node is still learning, since its count is then rising.
func (s *Facts) JudgeFloor() floor.Verdict {
	switch {
	case s.Refusal == nil:
		return s.Signals.JudgeFloor(s.Floor, s.Live)
	case errors.Is(s.Refusal, core.ErrCutOff):
		return s.Signals.JudgeFloor(s.Floor, s.Refusal.Have)
	}
	return floor.Verdict{}
}

// floorFault advises a node that serves. It names no floor, since the census counts better.
func (s *Facts) floorFault() string {
	v := s.JudgeFloor()
	finding := "T" + strings.TrimPrefix(v.Finding(), "t")
	switch v.Action {
	case floor.Raise:
		return fmt.Sprintf("%s: fetch the network's newest file, or, if you publish it, raise %s as peersample census suggests.", finding, s.floorSetting())
	case floor.Hold:
		return fmt.Sprintf("%s, but the network has suddenly grown by %.0f%%: run peersample census to see who holds the new prefixes, and do not raise the floor until you know.", finding, 100*s.Signals.Growth)
	case floor.Lower:
		return finding + ": fetch the network's newest file, or, if you publish it, compare peersample census on several nodes."
	case floor.Recruit:
		return finding + ", and there is no lower floor: start nodes in more prefixes."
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
