package core

import (
	"testing"
	"time"
)

// The floor was confirmed this morning for 900 prefixes. The network has since grown to 1,400, with attackers in a tenth.
func TestAConfirmedFloorLetsNoNodeServeInACutAfterAGrowth(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		o := newOutage(t, 900, seed)
		o.settle(Config{WallClock: today})
		o.victim.SetFloors(o.now, Floors{All: o.floor, Confirmed: today})
		o.prefixes, o.hostile = 1400, 140
		o.during(3*time.Minute).wantServed(t, 100, 100)
		o.blocked = 1400 - 780
		o.during(30 * time.Second)
		o.victim.SetFloors(o.now, Floors{All: o.floor, Confirmed: today.AddDate(0, 0, 1), Serial: 2})
		o.during(5*time.Minute).wantServed(t, 0, 0)
		o.blocked = 0
		o.during(time.Minute)
		o.during(time.Minute).wantServed(t, 100, 100)
	}
}

// All that the node sees is what a cut after a growth would look like. Only a person can say that it is none.
func TestALargeCrowdThatLeavesHaltsANodeUntilAPersonsWord(t *testing.T) {
	t.Parallel()
	for _, crowd := range []int{120, 1800} {
		for minReach, halts := range map[float64]bool{DefaultMinReach: true, floorAlone: false} {
			s := newSiege(t, 200, 1)
			s.prefixes += crowd
			s.settle(Config{MinReach: minReach})
			s.prefixes = 200
			s.pass(time.Minute)
			s.passWhile(!halts, 2*time.Minute)
			s.restart(time.Second, 0)
			s.pass(time.Minute)
			s.passWhile(!halts, time.Minute)
			s.acceptLoss(s.floor)
			s.passUntil(true, time.Minute)
		}
	}
}

// The floor is right for 900 prefixes, a crowd has made them 1,000, and 676 are left. Had that been a growth, attackers would now
// have 14.8%. Each day's confirmation takes a step off the crowd.
func TestTheTimerGivesBackTheMarginThatACrowdHasTaken(t *testing.T) {
	t.Parallel()
	for days, served := range map[int]float64{0: 0, 6: 100} {
		o := newOutage(t, 1000, 1)
		o.floor = RightFloor(900)
		o.settle(Config{WallClock: today})
		o.victim.SetFloors(o.now, Floors{All: o.floor, Confirmed: today})
		o.blocked = 100
		o.during(time.Minute)
		o.victim.SetFloors(o.now, Floors{All: o.floor, Confirmed: today.AddDate(0, 0, days), Serial: int64(days)})
		o.blocked = 1000 - 676
		o.during(2 * time.Minute)
		o.during(5*time.Minute).wantServed(t, served, served)
	}
}

// This is a limit: all that the newcomer sees is what a small, honest network would send.
func TestANewcomerInACutIsProtectedOnlyAsFarAsItsFloorIsRight(t *testing.T) {
	t.Parallel()
	for floor, serves := range map[int]bool{800: false, 400: true} {
		s := newSiege(t, 1000, 1)
		s.prefixes = 450
		s.join(Config{MinPrefixes: floor})
		s.pass(time.Minute)
		got := s.pass(2 * time.Minute)
		if bound := 100 * float64(s.hostile) / float64(floor); got.all > 0 != serves || serves && (got.percent() <= 15 || got.percent() > bound) {
			t.Errorf("under a floor of %d, %.1f%% of %d samples are hostile", floor, got.percent(), got.all)
		}
	}
}

// This is a limit too: a loss gives the same packets as a cut.
func TestTheLossOfAThirdHaltsTheRestUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 200, 1)
	s.settle(Config{})
	s.prefixes = 134
	s.pass(3 * time.Minute)
	s.passWhile(false, 3*time.Minute)
	s.acceptLoss(RightFloor(s.prefixes))
	s.passUntil(true, time.Minute)
}

// Three fifths of a network have left, a person has accepted that, and their addresses are still in the memory.
// The size that the node then counts must stop it at 68.5%, where attackers have 14.6%.
func TestASizeThatWasCountedAmongTheDeadStopsANodeInACut(t *testing.T) {
	t.Parallel()
	const left = 4000
	// The lowest counts leave that cut only a point or two under the line.
	late := allowMisses(t, 1)
	var all share
	for seed := range uint64(12) {
		s := newSiege(t, left*5/2, seed)
		s.hostile = left / 10
		s.tellEveryLie()
		s.settle(Config{MinPrefixes: left / 2})
		s.prefixes = left
		s.pass(10 * time.Second)
		s.acceptLoss(left / 2)
		s.pass(150 * time.Second)
		s.blocked = left * 315 / 1000
		inCut := s.pass(time.Minute)
		if !late.want(!s.serving(), "siege %d serves after a minute", s.salt) {
			// It has had samples enough since the cut to be judged by those alone.
			more := s.pass(time.Minute)
			inCut = share{inCut.hostile + more.hostile, inCut.all + more.all}
			inCut.wantAtMost(t, 15)
		}
		all = share{all.hostile + inCut.hostile, all.all + inCut.all}
		s.passWhile(false, 2*time.Minute)
	}
	all.wantAtMost(t, 15)
}
