package advice

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A node serves as soon as its count reaches the floor, so that goes on rising for risingTime.
const risingTime = 30 * time.Second

// JudgeFloor has no verdict while the node is still learning, since its count is then rising.
func (s *Facts) JudgeFloor() floor.Verdict {
	switch {
	case s.Refusal == nil:
		if v := floor.Judge(s.Floor, s.Live); !v.TooHigh || s.Now-s.Since >= risingTime {
			return v
		}
	case errors.Is(s.Refusal, core.ErrCutOff) && !s.Refusal.HasNoFloor():
		return floor.Judge(s.Floor, s.Refusal.Have)
	}
	return floor.Verdict{}
}

// floorFault advises a node that serves. It names no floor, since the census counts better.
func (s *Facts) floorFault() string {
	if s.Pressed {
		return fmt.Sprintf("Fewer prefixes answer than the %d that are required, so the node draws up to five times as much as usual, and refuses callers that state a slow pace, such as one round a second: check this host's connection, and wait for a split to heal; if the whole network has shrunk, fetch its newest file and reload.", s.Required)
	}
	v := s.JudgeFloor()
	finding := "T" + strings.TrimPrefix(v.Finding(), "t")
	switch v.Action {
	case floor.Raise:
		return fmt.Sprintf("%s: fetch the network's newest file, or, if you publish it, raise min-prefixes as peersample census suggests.", finding)
	case floor.Lower:
		return finding + ": fetch the network's newest file, or, if you publish it, compare peersample census on several nodes."
	case floor.Recruit:
		return finding + ", and there is no lower floor: start nodes in more prefixes."
	}
	if s.Lapsed {
		return "The floor was last confirmed over two days ago, so this node forgets no crowd, and would halt if the network slowly shrank: check this host's clock, or, if you publish the network's file, the timer that runs peersample network update."
	}
	return ""
}

// whyCutOff advises a node that reaches too few prefixes. One node can't tell a loss from
// a split, so it never suggests a lower floor: that is for the network's publishers to decide.
//
// It quotes no count, since that may rest on a few seconds of draws.
func (s *Facts) whyCutOff() string {
	shortfall := fmt.Sprintf("Too few prefixes answer, and min-prefixes asks for %d", s.Floor)
	cure := "fetch its newest file and reload"
	if s.Refusal.Need > s.Floor {
		shortfall = fmt.Sprintf("Too few of the usual %d prefixes answer", s.Usual)
		if s.Stated > s.Usual {
			shortfall = fmt.Sprintf("Too few answer of the %d prefixes that this node's peers have seen", s.Stated)
		}
		cure += ", or run peersample reset-reach once its publishers confirm that it has shrunk"
	}
	return shortfall + ": check this host's connection and seeds, and wait for a split to heal; if the whole network has halted, " + cure + s.missingFamily() + "." + s.mayBear()
}

// mayBear is a sentence for a node that more draws would let serve.
func (s *Facts) mayBear() string {
	if have, need := float64(s.Refusal.Have), float64(s.Refusal.Need); have >= need || have < core.LeastShare/core.FloorShare*need {
		return ""
	}
	if s.Choked {
		return " So little is missing that more draws would do, but those have filled this host's router or link: the node will try again, and the volunteer's guide has a rule for the router."
	}
	return " So little is missing that the node may serve meanwhile, once more draws have proved its count."
}

// missingFamily is a clause for a host on which only one family works.
func (s *Facts) missingFamily() string {
	missing, ok := map[prefix.Family]string{prefix.IPv4: "IPv6", prefix.IPv6: "IPv4"}[s.Families]
	if !ok || s.Rules.Family != 0 {
		return ""
	}
	return fmt.Sprintf("; no %[1]s peer answers, so if the network has some, get %[1]s working, since one family is too small a part to sample fairly", missing)
}
