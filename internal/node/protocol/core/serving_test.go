package core

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestSevenPeersRefuseAndEightServe(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	seeds := []prefix.Host{public(0)}
	for i := range MinPeers {
		w.start(public(i), Config{Seeds: seeds})
	}
	w.run(40*time.Second, nil)
	for _, n := range w.nodes {
		_, err := n.Sample(w.now, Request{Count: 20}, nil)
		if want := "too_few_peers: 7 verified prefixes, need 8"; err == nil || err.Error() != want {
			t.Fatalf("%v says %v, want %s", n.host, err, want)
		}
	}
	w.start(public(MinPeers), Config{Seeds: seeds})
	w.await("all nine serve", 15*time.Second, func() bool { return allServe(w.nodes) })
}

func TestLowFloorStillNeedsEightPeers(t *testing.T) {
	t.Parallel()
	s := newSiege(t, MinPeers-1, 1)
	s.join(Config{MinPrefixes: 1})
	s.passWhile(false, time.Minute)
	s.wantRefusal(ErrTooFewPeers)
}

func TestHostileSeedsAloneNeverMakeANodeServe(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		var first share
		for seed := range uint64(5) {
			s := newSiege(t, prefixes, seed)
			s.tell(lies[seed%4])
			s.thaw = never
			s.join(Config{})
			s.passWhile(false, 2*time.Minute)
			s.wantReach(0.1)
			s.restart(time.Second, 0)
			s.passWhile(false, time.Minute)
			s.thaw = s.now
			s.passUntil(true, 20*time.Second)
			first.addView(s.victim, s.isHostile)
		}
		first.wantAtMost(t, 15)
	})
}

func TestCallersAloneDoNotMakeANodeServe(t *testing.T) {
	t.Parallel()
	for name, cfg := range map[string]Config{
		"is silent":       {Seeds: []prefix.Host{public(999)}},
		"is not admitted": {Seeds: []prefix.Host{mustParse("10.0.0.1:7946")}},
		"is missing":      {},
	} {
		w := newWorld(t)
		w.floor = 133
		n, hostile := w.start(public(0), cfg), strangers(20)
		for _, fake := range hostile {
			w.puppet(fake, hostile, nil)
			w.announce(fake, wire.Announce)
		}
		w.run(3*time.Minute, func() {
			if n.sample() != nil {
				t.Fatalf("its seed %s, and it serves", name)
			}
		})
	}
}

func TestFounderWhoseAttackersCameFirstIsFair(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 150, 1)
	s.tell(lies[0])
	s.prefixes = s.hostile
	s.join(Config{Seeds: []prefix.Host{}})
	for i := range s.hostile {
		s.victim.push(public(i), wire.Announce, prefix.Host{})
	}
	var all share
	for ; s.prefixes < 150; s.prefixes++ {
		s.victim.push(public(s.prefixes), wire.Announce, prefix.Host{})
		got := s.pass(2 * time.Second)
		if all.hostile, all.all = all.hostile+got.hostile, all.all+got.all; got.all > 0 && float64(s.prefixes) < LeastShare*150 {
			t.Fatalf("it serves: %s", s.describe())
		}
	}
	all.wantAtMost(t, 15)
}

func TestPartialRoundsSayHowMuchTheyReach(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	for _, left := range []float64{1, 0.4} {
		s.prefixes = int(2000 * left)
		s.pass(time.Minute)
		round, err := s.victim.Sample(s.now, Request{Count: 20, AllowPartial: true}, nil)
		if err != nil || round.Partial != (left < 1) || math.Abs(round.Reach-left) > 0.1 {
			t.Errorf("with %v left: partial %v, reach %.2f, error %v", left, round.Partial, round.Reach, err)
		}
	}
	// A node that is merely young has no partial rounds to give.
	s.join(Config{})
	for range 10 * time.Second / Step {
		s.step()
		if _, err := s.victim.Sample(s.now, Request{Count: 20, AllowPartial: true}, nil); err == nil || errors.Is(err, ErrCutOff) {
			t.Fatalf("a newcomer says %v", err)
		}
	}
}

func TestManyAttackersGetTheirShareAndStopNobody(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for percent := 20; percent <= 50; percent += 10 {
			s := newSiege(t, prefixes, uint64(percent))
			s.hostile = prefixes * percent / 100
			s.tellEveryLie()
			s.join(Config{})
			s.passUntil(true, time.Minute)
			got := s.pass(5 * time.Minute)
			if got.wantAtMost(t, float64(percent+2)); got.all < 5*60*80 {
				t.Errorf("with %d%% hostile it served %d samples", percent, got.all)
			}
		}
	})
}

func TestPeersThatDeclineDoNotCount(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	s.honest = func(i int, _, reply *wire.Packet) time.Duration {
		if i%3 > 0 {
			reply.Flags |= wire.NotServing
		}
		return 0
	}
	s.passUntil(false, notice)
	s.passWhile(false, time.Minute)
}

// Seats go to those who answer challenges, so no other sign of life may hide a cut.
func TestPeersThatAnswerOnlyPingsDoNotCount(t *testing.T) {
	t.Parallel()
	for _, draws := range []int{MinDraws, DefaultDraws} {
		s := newSiege(t, 2000, 1)
		s.settle(Config{DrawsPerSecond: draws})
		s.honest = func(i int, request, _ *wire.Packet) time.Duration {
			if request.Kind == wire.Challenge && i%3 > 0 {
				return never
			}
			return 0
		}
		s.passUntil(false, notice)
		s.passWhile(false, time.Minute)
		s.restart(time.Second, 0)
		s.passWhile(false, time.Minute)
	}
}

func TestStatedReachIsRightFromTheFirstRound(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(8) {
			s := newSiege(t, prefixes, seed)
			s.tellEveryLie()
			s.join(Config{})
			s.passUntil(true, time.Minute)
			for range time.Minute / Step {
				s.wantReach(float64(s.known()) / float64(prefixes))
				s.step()
			}
		}
	})
}
