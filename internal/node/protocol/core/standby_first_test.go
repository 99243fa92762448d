package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The floor can spare all six, and the older voters never return them.
func TestANewcomerReturnsNoPeersThatHaveLongBeenOnStandby(t *testing.T) {
	t.Parallel()
	const nodes, onStandby, newcomers = 65, 6, 8
	w := newWorld(t)
	w.floor = 52
	join := func(i int) { w.start(public(i), Config{Seeds: []prefix.Host{public(0)}}) }
	for i := range nodes {
		join(i)
	}
	idle, voters := w.nodes[:onStandby], w.nodes[onStandby:]
	w.run(30*time.Second, nil)
	vote(voters)
	w.run(time.Minute, nil)
	w.shareOf(idle, voters, 5*time.Second).wantAtMost(t, 0)

	var first share
	for i := range newcomers {
		join(nodes + i)
		newcomer := w.nodes[nodes+i:]
		vote(newcomer)
		for began := w.now; !newcomer[0].Serving(w.now); w.run(250*time.Millisecond, nil) {
			if w.now-began > time.Minute {
				t.Fatal("a newcomer does not serve")
			}
		}
		got := w.shareOf(idle, newcomer, 10*time.Second)
		first = share{first.hostile + got.hostile, first.all + got.all}
	}
	w.run(20*time.Second, nil)
	w.shareOf(idle, w.nodes[nodes:], 5*time.Second).wantAtMost(t, 0)
	first.wantAtMost(t, 0)
}

// One honest prefix in so many is on standby.
func TestFirstViewPassesOverAsManyAsTheFloorCanSpare(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		prefixes, oneIn int
		restarts        bool
		most            float64
		// Where attackers are due 12.5%, it takes 200 views to tell that from 13.
		views uint64
	}{{40, 10, false, 0, 20}, {2000, 10, false, 0, 20}, {2000, 10, true, 0, 20}, {2000, 3, false, 15, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			var idle, hostile share
			for seed := range c.views {
				s := newSiege(t, c.prefixes, seed)
				s.honest = func(i int, _, reply *wire.Packet) time.Duration {
					if reply.Kind == wire.Answer && i%c.oneIn == 0 {
						reply.Flags |= wire.Standby
					}
					return 0
				}
				s.join(Config{})
				if s.passUntil(true, time.Minute); c.restarts {
					s.pass(time.Minute)
					s.restart(time.Second, 0)
					s.passUntil(true, time.Minute)
				}
				for range 20 {
					peers := s.victim.sample()
					idle.add(peers, func(h prefix.Host) bool { return !s.isHostile(h) && indexOf(h)%c.oneIn == 0 })
					hostile.add(peers, s.isHostile)
					s.step()
				}
			}
			idle.wantAtMost(t, c.most)
			hostile.wantAtMost(t, 13)
		})
	}
}
