package core

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// inEachSize runs a test in a network that one list covers, and in one that takes many.
func inEachSize(t *testing.T, test func(t *testing.T, prefixes int)) {
	t.Parallel()
	for _, prefixes := range []int{150, 5000} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			t.Parallel()
			test(t, prefixes)
		})
	}
}

func (s *siege) wantRefusal(reason error) {
	s.t.Helper()
	if _, err := s.victim.Sample(s.now, Request{Count: 20}, nil); !errors.Is(err, reason) {
		s.t.Errorf("it says %v, want %v", err, reason)
	}
}

func (s *siege) wantReach(truth float64) {
	s.t.Helper()
	if reach := s.victim.status().Reach; math.Abs(reach-truth) > 0.1 {
		s.t.Fatalf("it states a reach of %.2f, not %.2f: %s", reach, truth, s.describe())
	}
}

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
		"is a name":       {SeedsPending: true},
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
		if all.hostile, all.all = all.hostile+got.hostile, all.all+got.all; got.all > 0 && s.prefixes < s.floor-3 {
			t.Fatalf("it serves: %s", s.describe())
		}
	}
	all.wantAtMost(t, 15)
}

func TestNodeThatStartsJustBeforeASplitRefusesOnItsSmallSide(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(8) {
			s := newSiege(t, prefixes, seed)
			s.join(Config{})
			s.pass(time.Duration(seed) * time.Second)
			s.blocked = prefixes * 8 / 10
			s.pass(notice)
			s.passWhile(false, 2*time.Minute)
			s.wantRefusal(ErrCutOff)
			s.blocked = 0
			s.passUntil(true, 20*time.Second)
		}
	})
}

// A floor that is half of what it should be is covered by the size that the node has seen.
func inEachFloor(t *testing.T, test func(s *siege)) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for _, stale := range []int{1, 2} {
			t.Run(fmt.Sprint("floor over ", stale), func(t *testing.T) {
				s := newSiege(t, prefixes, uint64(stale))
				s.floor /= stale
				s.tellEveryLie()
				s.settle(Config{})
				test(s)
			})
		}
	})
}

func TestAbruptCutIsRefusedAndHeals(t *testing.T) {
	inEachFloor(t, func(s *siege) {
		for _, left := range []float64{0.1, 0.4, 0.5} {
			s.blocked = s.prefixes - int(left*float64(s.prefixes))
			s.passUntil(false, notice)
			s.passWhile(false, time.Minute)
			s.wantRefusal(ErrCutOff)
			s.wantReach(left)
			s.restart(time.Minute, 0)
			s.passWhile(false, time.Minute)
			s.blocked = 0
			s.passUntil(true, 20*time.Second)
			s.pass(time.Minute).wantAtMost(s.t, 15)
		}
	})
}

func TestSlowEclipseIsRefused(t *testing.T) {
	inEachFloor(t, func(s *siege) {
		// Due counts what attackers are due while the node serves. Near the floor the luck
		// of a few minutes' draws would hide whether that is over 15%.
		var due, got share
		s.each = func() {
			if peers := s.victim.sample(); peers != nil {
				due.hostile, due.all = due.hostile+1000*s.hostile/s.live(), due.all+1000
				got.add(peers, s.isHostile)
			}
		}
		for hidden := 0.25; hidden < 0.6; hidden += 0.025 {
			s.blocked = int(hidden * float64(s.prefixes))
			if hidden > 0.42 {
				s.passWhile(false, time.Minute)
			} else {
				for range time.Minute / Step {
					s.step()
				}
			}
			s.wantReach(1 - hidden)
		}
		due.wantAtMost(s.t, 15)
		got.wantAtMost(s.t, due.percent()+1.5)
	})
}

// Each cut leaves over two thirds of what the one before did.
func TestCutsInStepsDoNotWearDownTheUsualSize(t *testing.T) {
	inEachFloor(t, func(s *siege) {
		s.blocked = s.prefixes / 4
		s.pass(30 * time.Minute)
		s.blocked = s.prefixes * 44 / 100
		s.passUntil(false, time.Minute)
		s.passWhile(false, 15*time.Minute)
	})
}

// Short cuts give attackers the draws of their seconds, and may each end before it is noticed.
func TestFlickeringLinkIsRefusedOrFair(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ down, up time.Duration }{{3, 1}, {4, 2}, {5, 5}, {6, 15}, {10, 25}} {
		s := newSiege(t, 2000, 1)
		s.settle(Config{})
		start := s.now
		s.each = func() {
			if s.blocked = 0; (s.now-start)/time.Second%(c.down+c.up) < c.down {
				s.blocked = s.prefixes
			}
		}
		// A window with few samples gets an allowance, as in the promise.
		if got := s.pass(5 * time.Minute); got.all > 0 {
			got.wantAtMost(t, 15+200*math.Sqrt(0.15*0.85*4/float64(got.all)))
		}
	}
}

func TestLowerFloorAcceptsALastingLoss(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		left := prefixes * 55 / 100
		floor := 2 * left / 3
		for name, lower := range map[string]func(*siege){
			"restart":   func(s *siege) { s.restart(time.Second, floor) },
			"SetFloors": func(s *siege) { s.victim.SetFloors(s.now, Floors{All: floor}) },
			"crash right after SetFloors": func(s *siege) {
				s.victim.SetFloors(s.now, Floors{All: floor})
				s.restart(time.Second, floor)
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
				s.restart(time.Second, floor)
				s.passUntil(true, 20*time.Second)
			})
		}
	})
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

func TestLossJustAfterAResetGivesNoUnfairView(t *testing.T) {
	t.Parallel()
	var first share
	for seed := range uint64(5) {
		s := newSiege(t, 5000, seed)
		s.hostile, s.floor = 200, 1333
		s.settle(Config{Seeds: []prefix.Host{public(1999)}})
		s.prefixes = 2000
		s.pass(time.Minute)
		s.victim.ResetReach(s.now)
		s.blocked = s.prefixes
		s.passWhile(false, 10*time.Second)
		s.blocked = 0
		s.passUntil(true, time.Minute)
		first.addView(s.victim, s.isHostile)
	}
	first.wantAtMost(t, 15)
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

func TestNewcomerWithHalfAFloorStartsNearlyFair(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for _, l := range lies {
			t.Run(l.name, func(t *testing.T) {
				var first share
				for seed := range uint64(5) {
					s := newSiege(t, prefixes, seed)
					s.floor /= 2
					s.tell(l)
					s.join(Config{})
					s.passUntil(true, time.Minute)
					got := s.pass(10 * time.Second)
					if first.hostile, first.all = first.hostile+got.hostile, first.all+got.all; seed == 0 {
						rest := s.pass(290 * time.Second)
						share{got.hostile + rest.hostile, got.all + rest.all}.wantAtMost(t, 15)
					}
				}
				first.wantAtMost(t, 20)
			})
		}
	})
}

func TestPoorLinkIsNotACut(t *testing.T) {
	t.Parallel()
	// Junk is how many replies of the wrong kind each drawn attacker sends first.
	for _, junk := range []int{0, 200} {
		s := newSiege(t, 5000, 1)
		s.tactic = func(fake prefix.Host, request, _ *wire.Packet) time.Duration {
			if request.Kind != wire.Challenge || junk == 0 {
				return 0
			}
			for i := range junk {
				s.send(fake, Step*time.Duration(i%2), &wire.Packet{Kind: wire.Peers, Nonce: request.Nonce, Cookie: 1, Tips: wire.AppendTips(nil, nil)})
			}
			return 2 * Step
		}
		s.settle(Config{})
		s.lag = 2 * time.Second
		s.pass(time.Minute)
		s.loss = 0.36
		got := s.pass(3 * time.Minute)
		if got.wantAtMost(t, 12); got.all < 3*60*80 {
			t.Errorf("with %d junk replies a challenge it served %d samples", junk, got.all)
		}
	}
}

// A fifth of the network leaves, and a tenth of the packets are lost each way.
func TestMassExitOnALossyLinkIsNotACut(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(4) {
			s := newSiege(t, prefixes, seed)
			s.loss = 0.19
			s.settle(Config{})
			s.blocked = prefixes / 5
			s.passWhile(true, 3*time.Minute)
		}
	})
}

func TestPausedNodeProvesItsReachAgain(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{10 * time.Second, time.Minute, time.Hour} {
		s := newSiege(t, 2000, 1)
		s.settle(Config{})
		s.blocked = s.prefixes
		if s.pause(pause); s.victim.sample() != nil {
			t.Errorf("it serves on waking after %v", pause)
		}
		s.passWhile(false, 30*time.Second)
		s.blocked = 0
		s.passUntil(true, 20*time.Second)

		s.pause(pause)
		woke := s.now
		s.passUntil(true, 15*time.Second)
		if slices.ContainsFunc(s.victim.sample(), func(p *Peer) bool { return p.Challenged < woke }) {
			t.Errorf("after %v it returns a peer from before", pause)
		}
	}
}

func TestShortStallCostsNoRound(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 2000, 1)
	s.settle(Config{})
	for range 10 {
		s.pause(MaxAhead)
		s.passWhile(true, 10*time.Second)
	}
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

func TestNodeWithOneFamilyGoesByThatFamilysFloor(t *testing.T) {
	t.Parallel()
	floors := Config{MinPrefixes: 266, MinPrefixesIPv4: 133, MinPrefixesIPv6: 133}
	for name, c := range map[string]struct {
		cfg    Config
		routed prefix.Family
		serves bool
	}{
		"no route":                   {floors, prefix.IPv4, true},
		"a route that leads nowhere": {floors, 0, true},
		"no floor for it":            {Config{MinPrefixes: 266}, prefix.IPv4, false},
		"too high a floor":           {Config{MinPrefixes: 266, MinPrefixesIPv4: 240}, prefix.IPv4, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, 400, 1)
			s.ipv6 = func(i int) bool { return i%2 == 0 }
			s.honest = func(i int, _, _ *wire.Packet) time.Duration { return map[bool]time.Duration{true: never}[s.ipv6(i)] }
			s.tactic = func(fake prefix.Host, _, _ *wire.Packet) time.Duration { return s.honest(indexOf(fake), nil, nil) }
			s.sent = func(d datagram) {
				if c.routed != 0 && d.to.Family() != c.routed {
					t.Fatalf("it sent to %v", d.to)
				}
			}
			c.cfg.Families = c.routed
			s.join(c.cfg)
			s.passUntil(c.serves, 30*time.Second)
			if s.passWhile(c.serves, 2*time.Minute); c.serves {
				s.wantReach(1)
				s.blocked = s.prefixes / 2
				s.passUntil(false, notice)
			}
		})
	}
}

func TestNodeThatLosesAFamilyServesFromTheOther(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 400, 1)
	s.hostile, s.ipv6 = 0, func(i int) bool { return i < 200 }
	s.settle(Config{MinPrefixes: 266, MinPrefixesIPv4: 133, MinPrefixesIPv6: 133})
	s.blocked = 200
	s.pass(45 * time.Second)
	s.passWhile(true, time.Minute)
	s.blocked = 0
	s.pass(time.Minute)
	if status := s.victim.status(); status.Refusal != nil || status.Floor != 266 {
		t.Errorf("with both families back its floor is %d: %s", status.Floor, s.describe())
	}
}

// The attackers are all IPv6, where they alone meet that family's floor, and are the only seeds that answer.
func TestSilenceDoesNotLeaveANodeWithTheLesserFamilysFloor(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	s.thaw, s.ipv6 = never, func(i int) bool { return i < 120 }
	s.tell(lies[0])
	s.join(Config{MinPrefixesIPv4: 590, MinPrefixesIPv6: 80})
	s.passWhile(false, 2*time.Minute)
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

// The two /16s of each /15 are one prefix under the new rules.
func TestNewRulesRegroupTheMemoryAndTheProof(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newSiege(t, 300, seed)
		s.settle(Config{})
		s.pass(time.Duration(seed) * Step)
		s.victim.SetRules(s.now, prefix.Rules{Bits4: 15})
		s.passUntil(false, notice)
		s.passWhile(false, time.Minute)
		if known := s.victim.status().Remembered; known != 150 {
			t.Errorf("it remembers %d prefixes of 150", known)
		}
	}
}

// One that lasts for over half of a node's life so far can't be told from growth.
func TestVisitStopsNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		visitors      int
		after, length time.Duration
	}{
		{40, 3 * time.Minute, 30 * time.Second},
		{200, 25 * time.Minute, 10 * time.Minute},
		{40, 3 * time.Minute, 2 * time.Minute},
		{40, 0, 30 * time.Second},
		{200, 0, 30 * time.Second},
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

func TestNewRulesConvertTheUsualSize(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 300, 1)
	s.settle(Config{MinPrefixes: 50})
	s.victim.SetRules(s.now, prefix.Rules{Bits4: 15})
	s.pass(20 * time.Second)
	s.passWhile(true, time.Minute)
	s.prefixes = 150
	s.passUntil(false, notice)
}

// Nearly all of the memory is then dead, and so is the seed.
func TestLowerFloorAcceptsADeepLoss(t *testing.T) {
	t.Parallel()
	for _, left := range []int{2000, 600, 300, 150} {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			s := newSiege(t, 5000, 1)
			s.hostile = 0
			s.settle(Config{})
			s.prefixes = left
			s.pass(time.Minute)
			s.victim.SetFloors(s.now, Floors{All: 2 * left / 3})
			s.passUntil(true, time.Minute)
			s.passWhile(true, 10*time.Second)
			s.restart(time.Second, 2*left/3)
			s.passUntil(true, time.Minute)
		})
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

func TestVisitJustAfterARestartStopsNobody(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 60, 1)
	s.settle(Config{})
	s.pass(time.Hour)
	s.restart(time.Second, 40)
	s.passUntil(true, time.Minute)
	s.pass(10 * time.Second)
	s.prefixes = 100
	s.passWhile(true, 90*time.Second)
	s.prefixes = 60
	s.passWhile(true, 5*time.Minute)
}
