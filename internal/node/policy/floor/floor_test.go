package floor

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

func TestJudge(t *testing.T) {
	for _, c := range []struct {
		what        string
		floor, live int
		action      Action
		suggested   int
		finding     string
	}{
		{"the right floor", 800, 1000, Keep, 800, "suits"},
		{"a tenth goes silent", 800, 900, Keep, 720, "suits"},
		{"slow growth by a tenth", 800, 1100, Keep, 880, "suits"},
		{"a seventh is lost", 800, 857, Lower, 686, "over 90%"},
		{"a third is lost", 80, 66, Lower, 53, "nodes refuse"},
		{"a floor of two thirds", 667, 1000, Raise, 800, "under 70%"},
		{"the smallest network", 8, 8, Recruit, 8, "over 90%"},
		{"under the smallest", 8, 7, Recruit, 8, "nodes refuse"},
		{"a floor that no node goes by", 3, 8, Recruit, 8, "floor of 8"},
	} {
		v := Judge(c.floor, c.live)
		if v.Action != c.action || v.Suggested != c.suggested || !strings.Contains(v.Finding(), c.finding) {
			t.Errorf("%s: %+v: %s", c.what, v, v.Finding())
		}
	}
}

func TestFollowingAVerdictEndsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		live := rapid.IntRange(0, 70_000).Draw(t, "live")
		floor := rapid.IntRange(core.MinPeers, 70_000).Draw(t, "floor")
		v := Judge(floor, live)
		next := Judge(v.Suggested, live)
		switch {
		case v.Action == Raise && (v.Suggested <= floor || !v.TooLow), v.Action == Lower && v.Suggested >= floor:
			t.Fatalf("it points the other way: %+v", v)
		case next.Action == Raise || next.Action == Lower || next.Suggested != v.Suggested:
			t.Fatalf("%+v is followed by %+v", v, next)
		}
	})
}
