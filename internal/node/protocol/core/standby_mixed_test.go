package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// An honest prefix with a node on standby beside an active one holds fewer seats than an attacker's, and most of them are active.
func TestLargeRoundsLeaveNoBiasWhereStandbySharesPrefixes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefixes, oneIn, large, small int }{{30, 2, 20, 1}, {30, 5, 20, 1}, {20, 2, 20, 1}, {30, 2, 28, 2}, {60, 2, 50, 1}, {100, 2, 20, 1}, {400, 2, 200, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s, client := newSiege(t, c.prefixes, 1), new(Client)
			s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
				if reply.Kind == wire.Answer && s.random.IntN(c.oneIn) == 0 {
					reply.Flags |= wire.Standby
				}
				return 0
			}
			s.settle(Config{})
			var small share
			for range 40 * time.Minute / Step {
				s.step()
				for _, count := range []int{c.large, c.small} {
					round, err := s.victim.Sample(s.now, Request{Count: count, Client: client}, nil)
					if err != nil {
						t.Fatal(err)
					}
					if count == c.small {
						small.add(round.Peers, s.isHostile)
					}
				}
			}
			// That is 12.5%, and over three standard errors of the fewest samples.
			small.wantAtMost(t, 13.8)
		})
	}
}

// A client may change its size only now and then, or use only the first peer of each round.
func TestNoUseOfRoundsMeetsTheSeatsThatAreLeftOver(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ rounds, then, used int }{
		"the first of each":         {0, 20, 1},
		"small after 25":            {25, 5, 5},
		"a little larger after ten": {10, 21, 21},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, client := newSiege(t, 30, 1), new(Client)
			s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
				if reply.Kind == wire.Answer && s.random.IntN(2) == 0 {
					reply.Flags |= wire.Standby
				}
				return 0
			}
			s.settle(Config{})
			var got share
			for got.all < 9600 {
				var h history
				for range c.rounds {
					s.step()
					h.take(s, client, 20)
				}
				s.step()
				round, _ := s.victim.Sample(s.now, Request{Count: c.then, Client: client}, nil)
				got.add(round.Peers[:c.used], s.isHostile)
			}
			got.wantAtMost(t, 13.8)
		})
	}
}
