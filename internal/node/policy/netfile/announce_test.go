package netfile

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const date = Date("2027-03-01T12:00:00Z")

var newMap = strings.Repeat("ab", 32)

func announcing(t *testing.T, from *File) *File {
	return made(t, from.Next, map[string]any{"next-date": date, "next-family": "ipv4", "next-asmap": "new.map", "next-asmap-sha256": newMap, "next-min-prefixes": 600}, alice, bob)
}

func TestAnAnnouncementReplacesTheUnitAndItsFloorOnItsDate(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 1000))
	f := announcing(t, first)
	if before := f.At(date.Time().Add(-time.Second)); before.Unit() != first.Unit() || before.Floor() != 1000 {
		t.Errorf("before it, %d count %v", before.Floor(), before.Unit())
	}
	want, after := Unit{Family: prefix.IPv4, Map: newMap, Cap: 15}, f.At(date.Time())
	step := made(t, after.Step, floorOf(606), trio.timer)
	if after.Unit() != want || after.Floor() != 600 || step.Unit() != want || step.Floor() != 606 || step.ShrunkAt != f.Serial || strings.Contains(step.Text, NextKey) {
		t.Errorf("then %d count %v, and the timer makes\n%s", after.Floor(), after.Unit(), step.Text)
	}
	if off := made(t, f.Next, map[string]any{"next-date": nil}, alice, bob); off.Announces() || off.Floor() != 1000 {
		t.Errorf("called off, it is\n%s", off.Text)
	}
}

func TestTheAnnouncedFloorFollowsGrowthAndLoss(t *testing.T) {
	f := announcing(t, parsed(t, trio.file(t, 1, 1000)))
	for floor, want := range map[int]int{1020: 612, 2000: 1200, 500: 300, 10: 8} {
		if got := made(t, f.Step, floorOf(floor), trio.timer); got.NextMinPrefixes != want || got.NextASCap != 15 {
			t.Errorf("under %d it is %d, with a cap of %v", floor, got.NextMinPrefixes, got.NextASCap)
		}
	}
}

func TestNoRunOfTheTimerTakesBackAnAnnouncementOrMixesTwoUnits(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 1000))
	announce := withSerial(t, first.Next, map[string]any{"next-date": date, "next-family": "ipv4", "next-min-prefixes": 600}, alice, bob)
	for _, got := range race(t, first.Text, announce, withSerial(t, first.Step, floorOf(1020), trio.timer)) {
		if got.NextDate != date || got.NextMinPrefixes != 600 {
			t.Errorf("nodes go by\n%s", got.Text)
		}
	}
	f := announcing(t, first)
	turn := withSerial(t, f.Turned().Step, floorOf(606), trio.timer)
	for _, other := range []map[string]any{floorOf(1010), {"seeds": []string{"192.0.2.9:1"}}} {
		for _, got := range race(t, f.Text, turn, withSerial(t, f.Next, other, alice, bob)) {
			if got = parsed(t, got.Text).Turned(); got.Floor() != 606 || got.Unit() != f.Turned().Unit() {
				t.Errorf("after the date nodes go by\n%s", got.Text)
			}
		}
	}
}

func TestAnAnnouncementThatLacksAPartIsRefused(t *testing.T) {
	const whole = "next-date = '2027-03-01T12:00:00Z'\nnext-min-prefixes = 9\n"
	for text, want := range map[string]string{
		"next-family = 'ipv4'\n":                                   "must give next-date",
		"next-date = '2027-03-01T12:00:00Z'\n":                     "next-min-prefixes",
		"next-date = 'March'\nnext-min-prefixes = 9\n":             "next-date \"March\"",
		whole + "next-family = 'ip'\n":                             "next-family",
		whole + "next-asmap = 'a.map'\n":                           "needs its hash",
		whole + "next-asmap-sha256 = 'ab'\n":                       "next-asmap-sha256",
		whole + "next-as-cap = nan\n":                              "next-as-cap",
		strings.Replace(whole, "prefixes = 9", "prefixes = -9", 1): "next-min-prefixes -9",
	} {
		_, err := Parse([]byte(text))
		wantError(t, err, want)
	}
}

func TestTheFirstEditGivesAFileTheCapThatItHadAndNoLaterFloorMovesIt(t *testing.T) {
	f := parsed(t, signedBy(t, "asmap-sha256 = '"+newMap+"'\n"+trio.text(1, 1000), alice, bob))
	for _, floor := range []int{500, 100, 3000} {
		if f = made(t, f.Step, floorOf(floor), trio.timer); f.ASCap != 25 {
			t.Errorf("under %d the cap is %v", floor, f.ASCap)
		}
	}
}

// Those nodes go by min-prefixes while they count both families.
func TestAnEditOfAMoveOfRelease08LeavesItsUnmovedNodesTheirFloor(t *testing.T) {
	f := parsed(t, signedBy(t, "family = 'ipv4'\nmoved-min-prefixes = 600\n"+trio.text(2, 1000), alice, bob))
	if got := made(t, f.Step, floorOf(590), trio.timer); got.Floor() != 590 || got.MinPrefixes != 1000 {
		t.Errorf("the timer makes\n%s", got.Text)
	}
}

func TestToCorrectAnOutgrownFloorLeavesTheAnnouncedOne(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 500))
	f := made(t, first.Next, map[string]any{"next-date": date, "next-family": "ipv4", "next-min-prefixes": 600, BasisKey: 1000}, alice, bob)
	seeded := made(t, f.Next, map[string]any{"seeds": []string{"192.0.2.9:1"}}, alice, bob)
	merged := parsed(t, chainOf(t, first.Text, f.Text, made(t, first.Next, map[string]any{"serial": 4, "votes": true}, alice, bob).Text).InForce().Text)
	stepped := made(t, f.Step, map[string]any{"min-prefixes": 510, BasisKey: 1000}, trio.timer)
	for _, from := range []*File{f, seeded, merged, stepped} {
		for floor, want := range map[int]int{1000: 600, 2000: 1200, 400: 240} {
			if got := made(t, from.Next, floorOf(floor), alice, bob); got.NextMinPrefixes != want || got.Basis() != floor {
				t.Errorf("under %d it is %d, after\n%s", floor, got.NextMinPrefixes, from.Text)
			}
		}
	}
}

func TestTheDateOfALowerCapRaisesShrunkAtAfterAnAcceptedLossToo(t *testing.T) {
	first := confirmedAtLaunch(t, 1000, "next-date = '2027-03-01T12:00:00Z'\nnext-min-prefixes = 600\nnext-as-cap = 15.0\n")
	if f := made(t, first.Next, map[string]any{"min-prefixes": 900, "shrunk-at": 2}, alice, bob); f.Turned().ShrunkAt <= f.ShrunkAt {
		t.Errorf("it does not in\n%s", f.Text)
	}
}

func TestAFileThatStandsInIsAskedForAllOfAnAnnouncement(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 1000))
	inForce := announcing(t, first)
	for _, key := range []string{"next-family", "next-asmap-sha256", "next-as-cap"} {
		wantError(t, first.DoubtStandIn(inForce, map[string]any{"next-date": date, "next-min-prefixes": 600}), key)
	}
	if err := first.DoubtStandIn(inForce, map[string]any{"next-date": nil}); err != nil {
		t.Errorf("to call it off: %v", err)
	}
}
