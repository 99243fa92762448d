package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestNewcomerServesKnowingNearlyAllOfARealNetwork(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.found(400)
	w.run(5*time.Second, nil)
	joiner := w.start(public(400), Config{Seeds: []prefix.Host{public(3)}})
	w.await("the joiner serves", 15*time.Second, func() bool { return joiner.Serving(w.now) })
	if known := joiner.status().Remembered; known < 360 {
		t.Errorf("it serves knowing %d of 400 prefixes", known)
	}
}

func TestJoiningAFullSizeNetworkIsQuickAndCheap(t *testing.T) {
	t.Parallel()
	dear := allowMisses(t, 2)
	for _, l := range lies {
		t.Run(l.name, func(t *testing.T) {
			var (
				first share
				took  []time.Duration
			)
			for seed := range uint64(5) {
				s := newSiege(t, 9000, seed)
				s.tell(l)
				s.join(Config{})
				took = append(took, s.passUntil(true, 20*time.Second))
				first.addView(s.victim, s.isHostile)
				c := s.victim.status().Counters
				// These peers keep no sectors, so it takes four readings of 60 lists, and those of liars.
				cost := max(float64(c.PullsAnswered)/310, float64(c.Sent)/4100)
				if dear.want(cost <= 1, "%s, siege %d: it took %d pulls and %d packets", l.name, seed, c.PullsAnswered, c.Sent); cost > 1.1 {
					t.Errorf("siege %d: that is a tenth too dear", seed)
				}
				if s.pass(time.Minute); s.known() < s.prefixes*97/100 {
					t.Errorf("siege %d: a minute later it knows %d prefixes", seed, s.known())
				}
			}
			first.wantAtMost(t, 15)
			if slices.Sort(took); took[2] > 15*time.Second {
				t.Errorf("joining took %v", took)
			}
		})
	}
}

func TestNewcomerJoinsAmongPeersThatAllDemandACookie(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.honest = func(_ int, request, reply *wire.Packet) time.Duration {
		if request.Cookie == 0 {
			reply.Kind = wire.Cookie
		}
		return 0
	}
	s.settle(Config{})
	s.pass(time.Minute).wantAtMost(t, 15)
}
