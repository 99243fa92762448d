package backing

import (
	"slices"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

// whole returns a roll that has heard all of these for some seconds.
func whole(hosts ...[]peersample.Peer) *Roll {
	r := new(Roll)
	for range 20 {
		r.Add(slices.Concat(hosts...), 16)
	}
	return r
}

// everEnough says whether a side has enough at some time in a split of 12 minutes.
func everEnough(r *Roll, side []peersample.Peer) bool {
	for range 2 * maxMissed * callPolls {
		if areEnough(r, side) {
			return true
		}
	}
	return false
}

// Each prefix has two hosts, and the second restarts. Each side has the first host of half of the prefixes.
// After some calls down, the second has been struck off and comes back as a newcomer.
func TestNoHalfHasEnoughInASplitDuringARollingRestart(t *testing.T) {
	stay, back := fleet(1, 1), fleet(2, 2)
	for _, down := range []int{0, 1, 2 * maxMissed} {
		for _, side := range [][]peersample.Peer{slices.Concat(stay[:10], back[10:]), slices.Concat(back[:10], stay[10:])} {
			if down == 0 && everEnough(whole(stay, back), side) {
				t.Error("without a farewell, a half has enough")
			}
			r := whole(stay, back)
			r.Leave(back)
			pass(r, down, stay)
			if everEnough(r, side) || everEnough(restarted(r), side) {
				t.Errorf("after %d calls down, a half has enough", down)
			}
			if !areEnough(r, slices.Concat(stay, back)) {
				t.Errorf("after %d calls down and the heal, all have not enough", down)
			}
		}
	}
}

// Those who come back are enough by the roll that they left with, so the rest must not be.
func TestFewWhoStayHaveTooLittleWhileMostRestart(t *testing.T) {
	stay, back := fleet(1, 1), slices.Concat(fleet(2, 2), fleet(3, 3), fleet(4, 4))
	r := whole(stay, back)
	if r.Leave(back); everEnough(r, stay) || everEnough(restarted(r), stay) {
		t.Error("a quarter has enough")
	}
}

func TestNewcomersMakeUpForNobodyInASplit(t *testing.T) {
	side, other, newcomers := fleet(1, 1), fleet(2, 2), slices.Concat(fleet(3, 3), fleet(4, 4), fleet(5, 5))
	for before := range 4 { // the polls of a muster that is under way when the split begins
		r := whole(side, other)
		for i := range before {
			r.Add(slices.Concat(side[:7*i], other[:7*i]), 16)
		}
		if grown := slices.Concat(side, newcomers); everEnough(r, grown) || everEnough(restarted(r), grown) {
			t.Errorf("%d polls into a muster, a half and its newcomers have enough", before)
		}
	}
	r := whole(side, other)
	for range trialMusters {
		r.Add(slices.Concat(side, other, newcomers), 16)
	}
	if !areEnough(r, slices.Concat(side, newcomers)) {
		t.Error("newcomers to a whole network do not count")
	}
}

// A quarter leaves for good each eight minutes, and nobody comes. The validator restarts after each farewell.
func TestHostsThatLeaveAFewAtATimeHaltNoChoice(t *testing.T) {
	all := slices.Concat(fleet(1, 1), fleet(2, 2), fleet(3, 3), fleet(4, 4))
	for r := whole(all); len(all) > 20; {
		leavers := min(len(all)/4, len(all)-20)
		r.Leave(all[len(all)-leavers:])
		r, all = restarted(r), all[:len(all)-leavers]
		for range (maxMissed + 1) * callPolls {
			if !areEnough(r, all) {
				t.Fatalf("%d who stay have not enough", len(all))
			}
		}
	}
}

func TestHostsThatLeaveAllAtOnceHaltAChoice(t *testing.T) {
	stay, leavers := fleet(1, 1), fleet(2, 2)[:12]
	r := whole(stay, leavers)
	r.Leave(leavers)
	knownbug.Shows(t, "leavers-halt", !everEnough(r, stay), "12 of 32 have said farewell, and are still missed after 12 minutes")
}

func TestNodesThatMoveToEachOthersPrefixesHaveTooLittle(t *testing.T) {
	before, after := fleet(1, 1), fleet(2, 1)
	for i := range after {
		after[i].ID = before[(i+1)%len(before)].ID
	}
	r := new(Roll)
	r.Add(before, 16)
	r = restarted(r)
	pass(r, 1, after)
	knownbug.Shows(t, "renumber-halt", !areEnough(r, after), "all vote, and each is missed at its old address")
}
