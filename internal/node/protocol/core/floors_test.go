package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

var today = time.Date(2027, time.January, 4, 3, 0, 0, 0, time.UTC)

// floorAlone is the MinReach of a network that would rather go on.
const floorAlone = 0.01

func usualOf(prefixes float64) reach.Usual {
	return reach.Usual{Sizes: []reach.Seen{{Prefixes: prefixes}}}
}

// acceptLoss gives a node a person's word, as a signed file does.
func (n *node) acceptLoss(now Instant, floor int) {
	n.SetFloors(now, Floors{All: floor, Serial: 2, ShrunkAt: 2})
}

func (s *siege) acceptLoss(floor int) { s.victim.acceptLoss(s.now, floor) }

// restartAfterLoss is restart with such a file.
func (s *siege) restartAfterLoss(floor int) {
	s.restart(time.Second, floor)
	s.acceptLoss(floor)
}

func TestNoFloorAloneLetsANodeServeInACut(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 400, 1)
	s.settle(Config{MinPrefixes: 100})
	// Attackers would have 14.7% of what is left, and more of an unlucky node's samples.
	s.prefixes = 272
	s.passUntil(false, time.Minute)
	for _, floor := range []int{102, 98, 300, MinPeers} {
		s.victim.SetFloors(s.now, Floors{All: floor})
		s.passWhile(false, 30*time.Second)
		s.restart(time.Second, floor+1)
		s.passWhile(false, 30*time.Second)
	}
	s.acceptLoss(MinPeers + 1)
	s.passUntil(true, time.Minute)
}

func TestLowerFloorAcceptsALastingLoss(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		left := prefixes * 55 / 100
		floor := RightFloor(left)
		for name, lower := range map[string]func(*siege){
			"restart":   func(s *siege) { s.restartAfterLoss(floor) },
			"SetFloors": func(s *siege) { s.acceptLoss(floor) },
			"crash right after SetFloors": func(s *siege) {
				s.acceptLoss(floor)
				s.restartAfterLoss(floor)
			},
		} {
			t.Run(name, func(t *testing.T) {
				s := newSiege(t, prefixes, 1)
				s.hostile = left / 10
				s.tellEveryLie()
				s.settle(Config{})
				s.prefixes = left
				s.passUntil(false, time.Minute)
				s.passWhile(false, time.Minute)
				lower(s)
				s.passUntil(true, time.Minute)
				s.pass(time.Minute).wantAtMost(t, 15)
				s.wantReach(1)
				s.restartAfterLoss(floor)
				s.passUntil(true, 20*time.Second)
			})
		}
	})
}

// The node has missed the file of the good times, so the floor that accepts the loss is higher than its own.
func TestHigherFloorAcceptsALossAtANodeThatSkippedAFile(t *testing.T) {
	t.Parallel()
	const rescue = 47
	for name, update := range map[string]func(*siege){
		"restart":   func(s *siege) { s.restartAfterLoss(rescue) },
		"SetFloors": func(s *siege) { s.acceptLoss(rescue) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, 119, 1)
			s.settle(Config{MinPrefixes: MinPeers})
			s.prefixes = 70
			s.passUntil(false, time.Minute)
			s.passWhile(false, time.Minute)
			update(s)
			s.passUntil(true, time.Minute)
		})
	}
}

func TestHigherFloorStopsANodeThatServes(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 150, 1)
	s.settle(Config{})
	s.victim.SetFloors(s.now, Floors{All: 200})
	s.passUntil(false, time.Second)
	s.passWhile(false, time.Minute)
}

func TestResetReachAcceptsASmallerNetworkButNotOneUnderTheFloor(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		s := newSiege(t, 5000, 1)
		s.hostile, s.floor = 100, 1000
		s.settle(Config{})
		for _, c := range []struct {
			left   int
			serves bool
		}{{2000, true}, {600, false}} {
			s.prefixes = c.left
			s.passUntil(false, notice)
			s.passWhile(false, 30*time.Second)
			if s.victim.ResetReach(s.now); restarted {
				s.restart(time.Second, 0)
			}
			s.passUntil(c.serves, time.Minute)
			s.passWhile(c.serves, 2*time.Minute)
		}
		// The reset has not cost the disk: the honest seed is no longer needed.
		s.prefixes, s.thaw = 5000, never
		s.restart(time.Second, 0)
		s.passUntil(true, 20*time.Second)
	}
}

// One that is longer and larger can't be told from a growth.
func TestAVisitThatIsShortOrSmallStopsNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		visitors      int
		after, length time.Duration
	}{
		{40, 3 * time.Minute, 30 * time.Second},
		{40, 3 * time.Minute, 44 * time.Second},
		{40, 0, 30 * time.Second},
		{200, 0, 30 * time.Second},
		{7, 0, 10 * time.Minute},
		{17, 3 * time.Minute, 10 * time.Minute},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newSiege(t, 60, 1)
			s.join(Config{Seeds: []prefix.Host{public(30)}})
			s.passUntil(true, time.Minute)
			s.pass(c.after)
			s.prefixes += c.visitors
			s.pass(c.length)
			if known := s.victim.status().Remembered; known < s.prefixes*9/10 {
				t.Fatalf("it missed the visit: %s", s.describe())
			}
			s.prefixes = 60
			s.passWhile(true, 3*time.Minute)
		})
	}
}

// Nearly all of the memory is then dead, and so is the seed.
func TestLowerFloorAcceptsADeepLoss(t *testing.T) {
	t.Parallel()
	for _, left := range []int{2000, 600, 300, 150} {
		for _, floor := range []int{2 * left / 3, RightFloor(left)} {
			t.Run(fmt.Sprint(left, floor), func(t *testing.T) {
				s := newSiege(t, 5000, 1)
				s.hostile = 0
				s.settle(Config{})
				s.prefixes = left
				s.pass(time.Minute)
				s.acceptLoss(floor)
				s.passUntil(true, time.Minute)
				s.passWhile(true, 10*time.Second)
				s.restartAfterLoss(floor)
				s.passUntil(true, time.Minute)
			})
		}
	}
}

// This is TestMassExitOnALossyLinkIsNotACut at the defaults, under which a node must bear the loss of an eighth.
func TestTheLargestExitThatTheDefaultsBearIsNotACutOnALossyLink(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(4) {
			s := newSiege(t, prefixes, seed)
			s.loss, s.floor = 0.19, 2*prefixes/3
			s.settle(Config{})
			s.blocked = prefixes / 8
			s.passWhile(true, 3*time.Minute)
		}
	})
}
