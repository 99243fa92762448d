package advice

import (
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/core"
)

func TestFloorIsNotBlamedForACut(t *testing.T) {
	s := settled()
	s.Floor, s.Refusal, s.Live, s.Usual = 720, &core.Refusal{Reason: core.ErrCutOff}, 400, 900
	if tooLow, tooHigh := s.JudgeFloor(); tooLow || tooHigh {
		t.Errorf("too low: %v; too high: %v", tooLow, tooHigh)
	}
}

func TestFloorWarningsLeaveRoomRoundTheRightFloor(t *testing.T) {
	for _, c := range []struct {
		what            string
		floor, live     int
		tooLow, tooHigh bool
	}{
		{"the right floor", 800, 1000, false, false},
		{"a tenth goes silent", 800, 900, false, false},
		{"growth by a tenth", 800, 1100, false, false},
		{"a seventh is lost", 800, 857, false, true},
		{"a floor of two thirds", 667, 1000, true, false},
		{"the smallest network", 8, 8, false, false},
	} {
		tooLow, tooHigh := (&Facts{Status: core.Status{Floor: c.floor, Live: c.live}}).JudgeFloor()
		if tooLow != c.tooLow || tooHigh != c.tooHigh {
			t.Errorf("%s: too low: %v; too high: %v", c.what, tooLow, tooHigh)
		}
	}
}

func TestHaltAdvisesTheNewestFileAndNoLowerFloor(t *testing.T) {
	for _, need := range []int{600, 700} {
		s := settled()
		s.Refusal = &core.Refusal{Reason: core.ErrCutOff, Have: 400, Need: need}
		advice := s.Advice()
		if !strings.Contains(advice, "fetch its newest file") || strings.Contains(advice, "lower") || strings.Contains(advice, "reset-reach") {
			t.Errorf("needing %d: %s", need, advice)
		}
	}
}
