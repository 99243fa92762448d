package advice

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

func TestWarningsAgreeWithTheCountInAHalt(t *testing.T) {
	s := settled()
	s.Refusal = &core.Refusal{Reason: core.ErrCutOff, Have: 400, Need: 600}
	if v := s.JudgeFloor(); v.TooLow || !v.TooHigh {
		t.Errorf("%+v", v)
	}
	s.Refusal.Reason = core.ErrCatchingUp
	if v := s.JudgeFloor(); v.TooLow || v.TooHigh {
		t.Errorf("while it learns: %+v", v)
	}
}

func TestSuddenGrowthGivesOneAdviceOnTheFloor(t *testing.T) {
	s := settled()
	s.Live, s.Signals.SuddenGrowth, s.Signals.Growth = 1500, true, 1
	if advice := s.Advice(); strings.Count(advice, "raise") != 1 || !strings.Contains(advice, "see who holds the new prefixes") {
		t.Error(advice)
	}
}

func TestSmallestNetworkIsToldToGrow(t *testing.T) {
	s := settled()
	s.Floor, s.Live = 8, 8
	if advice := s.Advice(); !s.JudgeFloor().TooHigh || !strings.Contains(advice, "start nodes in more prefixes") {
		t.Error(advice)
	}
}

func TestHaltAdvisesTheNewestFileAndNoLowerFloor(t *testing.T) {
	for _, need := range []int{600, 700} {
		s := settled()
		s.Refusal = &core.Refusal{Reason: core.ErrCutOff, Have: 400, Need: need}
		advice := s.Advice()
		// Only the usual size needs reset-reach, and only the publishers can tell that it is safe.
		resets, waits := strings.Contains(advice, "reset-reach"), strings.Contains(advice, "once its publishers confirm")
		if !strings.Contains(advice, "fetch its newest file") || strings.Contains(advice, "lower") || resets != (need > s.Floor) || resets != waits {
			t.Errorf("needing %d: %s", need, advice)
		}
	}
}

func TestNoCountIsQuotedInACut(t *testing.T) {
	for _, refusal := range []*core.Refusal{nil, {Need: 600}, {Need: 700}, {Need: 600, Pace: 80}} {
		s := settled()
		s.Live, s.Pressed, s.Refusal = 457, refusal == nil, refusal
		text := ""
		if refusal != nil {
			refusal.Reason, refusal.Have = core.ErrCutOff, 457
			text = refusal.Error()
		}
		if text += s.Advice(); strings.Contains(text, "457") || !strings.Contains(strings.ToLower(text), "few") {
			t.Error(text)
		}
	}
}

func TestFloorIsCalledTooHighOnlyOnceTheCountHasSettled(t *testing.T) {
	for name, c := range map[string]struct {
		// The node has served since 0. Its count is near the floor from one time to another.
		from, to       time.Duration
		status, logged bool
	}{
		"after a start or a heal": {0, 25 * time.Second, false, false},
		"as a cut begins":         {5 * time.Minute, 5*time.Minute + 20*time.Second, true, false},
		"for good":                {0, time.Hour, true, true},
	} {
		var lines strings.Builder
		log, status := NewLog(slog.New(slog.NewTextHandler(&lines, nil)), ""), false
		for now := time.Duration(0); now < 10*time.Minute; now += time.Second {
			s := settled()
			if s.Now = now; c.from <= now && now < c.to {
				s.Live = s.Floor + 10
			}
			log.Note(s)
			status = status || s.JudgeFloor().TooHigh || strings.Contains(s.Advice(), "over 90%")
		}
		if logged := strings.Contains(lines.String(), "over 90%"); status != c.status || logged != c.logged {
			t.Errorf("%s: its status says so: %v; its log: %v", name, status, logged)
		}
	}
}
