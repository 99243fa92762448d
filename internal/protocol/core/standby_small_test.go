package core

import (
	"fmt"
	"testing"
	"time"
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
			// Three standard errors of the fewest samples are a point.
			small.wantAtMost(t, 13.5)
		})
	}
}

// Half a prefix of slack is a fifteenth of the least floor.
func TestStandbyGivesAttackersOnlyAnEighthOfASmallNetwork(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{10, 20} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			t.Parallel()
			// The node itself is one of them.
			s := newSiege(t, prefixes-1, 1)
			s.hostile = prefixes / 10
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
			got.wantAtMost(t, 12.75)
		})
	}
}
