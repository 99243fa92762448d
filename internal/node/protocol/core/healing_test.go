package core

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestHourLongSplitHealsWithAllSeedsOnOneSide(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(18)
	w.run(time.Minute, nil)
	west := func(h prefix.Host) bool { return h.Lo < public(9).Lo }
	w.filter = func(d *datagram) bool { return west(d.from) == west(d.to) }
	w.run(20*time.Second, nil)
	w.run(time.Hour, func() {
		for _, n := range nodes {
			if _, err := n.Sample(w.now, Request{Count: 20}, nil); !errors.Is(err, ErrCutOff) {
				t.Fatalf("at %v, %v reaches half the network and says %v", w.now, n.host, err)
			}
		}
	})
	round, err := nodes[1].Sample(w.now, Request{Count: 20, AllowPartial: true}, nil)
	if err != nil || !round.Partial || round.Reach > 0.6 {
		t.Errorf("a partial round: %+v, %v", round, err)
	}
	w.filter = nil
	w.await("all serve after the heal", 30*time.Second, func() bool { return allServe(nodes) })
	for _, n := range nodes {
		if known := n.status().Remembered; known < 16 {
			t.Errorf("%v serves knowing %d of 17 prefixes", n.host, known)
		}
	}
	if seen := len(w.tally(10*time.Second, nodes[:9])); seen != len(nodes) {
		t.Errorf("the west samples %d of %d nodes", seen, len(nodes))
	}
}

// A split that is not refused lets the node forget the other side, and its seeds are gone.
func TestForgottenSideIsFoundAgainWithoutASeed(t *testing.T) {
	t.Parallel()
	for minReach, lost := range map[float64]int{2.0 / 3: 40, DefaultMinReach: 25} {
		s := newSiege(t, 200, 1)
		s.hostile = 0
		s.settle(Config{MinPrefixes: 133, MinReach: minReach})
		s.victim.SetSeeds(s.now, nil)
		s.blocked, s.hidden = lost, lost
		s.passWhile(true, 5*time.Minute)
		if s.known() > 200-lost {
			t.Fatalf("with %d lost it still knows %d prefixes", lost, s.known())
		}
		s.blocked = 0
		s.honest = func(i int, request, reply *wire.Packet) time.Duration {
			if i < s.hidden && request.Kind == wire.Pull {
				reply.Tips = wire.AppendTips(nil, s.decayedDisk(1).Hosts[:s.hidden])
			}
			return 0
		}
		if s.pass(3 * time.Minute); s.known() <= 200-lost {
			t.Errorf("it has not found the other side of %d", lost)
		}
	}
}

// A node that is cut off forgets no proven host, so after a long split much of its memory is dead.
func TestHealDoesNotWaitForTheDeadToBeForgotten(t *testing.T) {
	inEachRelease(t, func(t *testing.T, packers float64) {
		var first share
		for seed := range uint64(3) {
			s := newSiege(t, 4000, seed)
			s.packers = packers
			s.settle(Config{})
			s.blocked = s.prefixes
			s.passUntil(false, notice)
			for i := range s.prefixes {
				s.victim.push(public(2*s.prefixes+i), wire.Announce, prefix.Host{})
			}
			s.pass(15 * time.Second)
			s.blocked = 0
			s.passUntil(true, time.Minute)
			first.addView(s.victim, s.isHostile)
		}
		first.wantAtMost(t, 15)
	})
}

func TestCutOffNodeKeepsItsMemory(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 600, 1)
	s.settle(Config{})
	s.blocked = s.prefixes
	if s.pass(20 * time.Minute); s.known() < s.prefixes*2/3 {
		t.Errorf("it remembers %d of %d prefixes", s.known(), s.prefixes)
	}
}

func TestNetworkThatGrewDuringALongSplitIsLearntBeforeServing(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*siege){
		"split": func(s *siege) { s.blocked = s.prefixes; s.pass(3 * time.Minute); s.blocked = 0 },
		"sleep": func(s *siege) { s.pause(24 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			var first share
			for seed := range uint64(12) {
				// Attackers already hold the tenth of the network to come.
				s := newSiege(t, 2000, seed)
				s.hostile = 400
				s.settle(Config{})
				away(s)
				s.prefixes = 4000
				if s.passUntil(true, time.Minute); s.known() < s.prefixes*97/100 {
					t.Errorf("siege %d serves too soon: %s", s.salt, s.describe())
				}
				first.addView(s.victim, s.isHostile)
			}
			first.wantAtMost(t, 15)
		})
	}
}

// The other side is forgotten before the node refuses, and liars then keep naming hosts that are dead. At the
// defaults it goes in two steps, of which the node bears and forgets the first, and it must find both again.
func TestLiarsCannotWipeOutWhomACutOffNodeHasLost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		minReach     float64
		borne, floor int
	}{{2.0 / 3, 50, 175}, {DefaultMinReach, 25, 185}} {
		for seed := range uint64(3) {
			s := newSiege(t, 200, seed)
			s.answerPulls(func(prefix.Host) []prefix.Host { return strangers(2000)[s.random.IntN(1900):][:100] })
			s.settle(Config{MinPrefixes: 100, MinReach: c.minReach})
			s.victim.SetSeeds(s.now, nil)
			s.blocked, s.hidden = c.borne, 70
			s.passWhile(true, 5*time.Minute)
			s.blocked = 50
			s.victim.SetFloors(s.now, Floors{All: c.floor})
			s.passUntil(false, notice)
			s.passWhile(false, 10*time.Minute)
			s.blocked = 0
			s.honest = func(i int, request, reply *wire.Packet) time.Duration {
				if i < s.hidden && request.Kind == wire.Pull {
					reply.Flags, reply.Tips = 0, wire.AppendTips(nil, s.decayedDisk(1).Hosts[:s.hidden])
				}
				return 0
			}
			s.passUntil(true, time.Minute)
		}
	}
}
