package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Attackers never go on standby, so they hold more seats than the rest, and a large round meets more of those twice.
func TestLargeRoundsLeaveNoBiasToSmallOnes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefixes, large, small int }{{30, 20, 1}, {30, 28, 2}, {20, 20, 1}, {60, 50, 1}, {400, 200, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s, client := newSiege(t, c.prefixes, 1), new(Client)
			s.standBy()
			s.settle(Config{})
			var large, small share
			take := func(sum *share, count int) {
				round, err := s.victim.Sample(s.now, Request{Count: count, Client: client}, nil)
				if err != nil {
					t.Fatal(err)
				}
				sum.add(round.Peers, s.isHostile)
			}
			for range 40 * time.Minute / Step {
				s.step()
				take(&large, c.large)
				take(&small, c.small)
			}
			large.wantAtMost(t, 12.5)
			// That is 12.5%, and over three standard errors of the fewest samples.
			small.wantAtMost(t, 13.8)
		})
	}
}

// Half a prefix of slack is a fifteenth of the least floor.
func TestStandbyGivesAttackersOnlyAnEighthOfASmallNetwork(t *testing.T) {
	t.Parallel()
	for _, floor := range []int{8, 4} {
		t.Run(fmt.Sprint(floor), func(t *testing.T) {
			t.Parallel()
			// The node itself is the tenth.
			s := newSiege(t, 9, 1)
			s.hostile, s.floor = 1, floor
			s.standBy()
			s.settle(Config{})
			var got share
			for range 2 * time.Hour / Step {
				s.step()
				for range 5 {
					round, _ := s.victim.Sample(s.now, Request{Count: 1}, nil)
					got.add(round.Peers, s.isHostile)
				}
			}
			got.wantAtMost(t, 12.9)
		})
	}
}

// Eight prefixes are required. Seven vote, one is idle, and one is on standby for a fifth of its answers.
func TestStandbyThatTakesALittleTooMuchIsNotLetOffForGood(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 9, 1)
	s.hostile, s.floor = 7, 8
	s.honest = func(i int, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer && (i == 8 || s.random.IntN(5) == 0) {
			reply.Flags |= wire.Standby
		}
		return 0
	}
	s.settle(Config{})
	var ofSeven share
	for range time.Hour / Step {
		s.step()
		for range 5 {
			round, _ := s.victim.Sample(s.now, Request{Count: 1}, nil)
			ofSeven.add(round.Peers, s.isHostile)
		}
	}
	ofSeven.wantAtMost(t, 7*12.58)
}
