package core

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// starts are the ways in which a node comes to need a new view.
var starts = map[string]func(*siege){
	"join": func(s *siege) { s.join(Config{}) },
	"restart": func(s *siege) {
		s.join(Config{Saved: s.decayedDisk(1)})
	},
	"restart among peers on standby": func(s *siege) {
		s.honest = func(i int, _, reply *wire.Packet) time.Duration {
			if reply.Kind == wire.Answer && i%3 == 0 {
				reply.Flags |= wire.Standby
			}
			return 0
		}
		s.join(Config{Saved: s.decayedDisk(1)})
	},
	"heal": func(s *siege) {
		s.join(Config{Saved: s.decayedDisk(1)})
		s.passUntil(true, time.Minute)
		s.pass(40 * time.Second)
		s.blocked = s.prefixes / 2
		s.pass(30 * time.Second)
		s.blocked = 0
	},
}

// Lucky streaks come of peers that are met again within 20 rounds. Each such pair makes a streak
// about 1.011 times as likely, when three quarters vote yes and a round takes 15 of 20.
func TestRoundsAreIndependentFromTheFirstOfAnyStart(t *testing.T) {
	t.Parallel()
	const prefixes, eachPair = 12_000, 1.011
	chance := 20 * 20 * 190.0 / prefixes
	for name, start := range starts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				s, client := newSiege(t, prefixes, seed), new(Client)
				s.loss = 0.02
				s.tellEveryLie()
				start(s)
				s.passUntil(true, time.Minute)
				var h history
				for range time.Minute / Step {
					h.take(s, client, 20)
					s.step()
				}
				windows, streaks := len(h)-20, 0.0
				for first := range windows {
					streaks += math.Pow(eachPair, float64(h[first:first+20].pairs())-chance)
					if variety := h.variety(first, prefixes); variety < 0.96 {
						t.Fatalf("siege %d: those from round %d on hold %.1f%% as many prefixes", seed, first, 100*variety)
					}
				}
				if ratio := streaks / float64(windows); ratio > 1.1 {
					t.Errorf("siege %d: a streak is %.2f times as likely", seed, ratio)
				}
			}
		})
	}
}

// pairs counts the pairs of samples that are of one prefix.
func (h history) pairs() (n int) {
	seen := map[int]int{}
	for _, i := range slices.Concat(h...) {
		n += seen[i]
		seen[i]++
	}
	return n
}

func TestStartWithAWholeMemoryTakesSecondsAndOneView(t *testing.T) {
	t.Parallel()
	// A proof that has only just passed is followed by soundings.
	dear := allowMisses(t, 2)
	for _, name := range []string{"restart", "heal"} {
		for seed := range uint64(12) {
			s := newSiege(t, 3000, seed)
			starts[name](s)
			before := s.victim.status().Counters.Challenges
			took := s.passUntil(true, 8500*time.Millisecond)
			s.pass(10*time.Second - took)
			// A step's draws are witnesses, and the usual ones follow on from the proof.
			sent, view := float64(s.victim.status().Counters.Challenges-before), float64(s.victim.view.Slots())
			dear.want(sent <= view+(3+10-took.Seconds())*DefaultDraws, "%s %d: it sent %v challenges in 10 s, for a view of %v", name, seed, sent, view)
			if sent > 4*view {
				t.Errorf("%s %d: it sent %v challenges in 10 s", name, seed, sent)
			}
		}
	}
}

// draws counts the challenges that the victim begins in a second, without their repeats.
func (s *siege) draws(duration time.Duration) float64 {
	asked := map[wire.Nonce]bool{}
	s.sent = func(d datagram) {
		if p := d.parse(); p.Kind == wire.Challenge {
			asked[p.Nonce] = true
		}
	}
	s.idle(duration)
	return float64(len(asked)) / duration.Seconds()
}

func TestNodeThatIsCutOffDrawsLessThanOneThatServes(t *testing.T) {
	t.Parallel()
	// A false hope now and then costs a view's draws.
	const nodes = 6
	var mean float64
	for seed := range uint64(nodes) {
		s := newSiege(t, 3000, 1+seed)
		s.settle(Config{})
		s.blocked = s.prefixes / 2
		s.passUntil(false, notice)
		mean += s.draws(5*time.Minute) / nodes
		s.each = func() { _, _ = s.victim.Sample(s.now, Request{Count: 20, AllowPartial: true}, nil) }
		if draws := s.draws(time.Minute); draws < 0.95*DefaultDraws {
			t.Errorf("for a client of partial rounds it draws %.1f times a second", draws)
		}
	}
	if mean > 0.6*DefaultDraws {
		t.Errorf("it draws %.1f times a second", mean)
	}
}

// Just under the least that it can serve with, a node hopes most of the time, and never gets its proof.
// One spell of haste costs as much as a minute, so it takes an hour to show the mean.
func TestVainHopeCostsNoMoreDrawsThanServing(t *testing.T) {
	t.Parallel()
	const nodes = 12
	var draws float64
	for seed := range uint64(nodes) {
		s := newSiege(t, 3000, 1+seed)
		s.settle(Config{})
		s.blocked = s.prefixes / 2
		s.passUntil(false, notice)
		s.blocked = s.prefixes * 35 / 100
		draws += s.draws(5*time.Minute) / nodes
	}
	if serving := DefaultDraws / 0.65; draws > serving {
		t.Errorf("it draws %.1f times a second, and would serve with %.1f", draws, serving)
	}
}

// Later steps are short only to spread out a burst: of extra draws, or of the repeats and the sprint of the heal.
func TestAfterItsJoinANodeRestsThroughACutAndItsHeal(t *testing.T) {
	t.Parallel()
	steps, short := 0, 0
	for seed := range uint64(40) {
		s := newSiege(t, 300, seed)
		s.join(Config{})
		if pause := s.victim.Pause(); pause > Step {
			t.Errorf("it joins with pauses of %v", pause)
		}
		s.passUntil(true, time.Minute)
		s.pass(time.Minute)
		s.each = func() {
			pause := s.victim.Pause()
			steps, short = steps+1, short+oneIf(pause != Rest)
			if bursts := s.victim.gate.Open() && s.victim.view.Pause(Rest) < Rest || (s.victim.Lossy() || s.victim.view.Sprinting()) && s.blocked == 0; pause != Rest && !bursts {
				t.Fatalf("siege %d: it pauses for %v: %s", s.salt, pause, s.describe())
			}
		}
		s.blocked = s.prefixes / 2
		s.passUntil(false, notice)
		s.blocked = 0
		s.passUntil(true, time.Minute)
	}
	if t.Logf("%d of %d steps are short", short, steps); short > steps*3/10 {
		t.Fail()
	}
}

// Nineteen of twenty remembered prefixes are dead, each with four hosts, and the floor then accepts that.
func TestProofAmongTheDeadOverrunsNoTable(t *testing.T) {
	t.Parallel()
	const prefixes, left = 5000, 250
	var saved Snapshot
	for i := range prefixes {
		saved.Hosts = append(saved.Hosts, inPrefix(i, 4)...)
	}
	for _, draws := range []int{DefaultDraws, MaxDraws} {
		s := newSiege(t, prefixes, 1)
		s.hostile = 0
		s.join(Config{Saved: saved, DrawsPerSecond: draws})
		s.passUntil(true, time.Minute)
		s.prefixes = left
		s.pass(time.Minute)

		s.victim.SetFloors(s.now, Floors{All: RightFloor(left)})
		before, most := s.victim.x.Counters.Sent, uint64(0)
		for range time.Minute / Step {
			s.step()
			most, before = max(most, s.victim.x.Counters.Sent-before), s.victim.x.Counters.Sent
		}
		if shed := s.victim.x.Counters.Shed; shed > 0 || most > 2000 {
			t.Errorf("at %d draws it failed %d of its own requests unsent, and sent up to %d packets in one step: %s", draws, shed, most, s.describe())
		}
		s.passUntil(true, time.Minute)
	}
}

// Twelve prefixes are left. A count from a few seconds of draws is seldom under two thirds of that.
func TestRefusalQuotesACountUnderWhatItNeeds(t *testing.T) {
	t.Parallel()
	const period = 40 * time.Second
	low := allowMisses(t, 3)
	for seed := range uint64(4) {
		s, refusals := newSiege(t, 24, 1+seed), 0
		s.settle(Config{})
		for cut := range 15 {
			least := s.prefixes
			for range period / Step {
				if s.blocked = 0; s.now%period < 15*time.Second {
					s.blocked = s.prefixes / 2
				}
				s.step()
				_, err := s.victim.Sample(s.now, Request{Count: 20}, nil)
				if refusal, ok := errors.AsType[*Refusal](err); ok && errors.Is(err, ErrCutOff) {
					if refusals, least = refusals+1, min(least, refusal.Have); refusal.Have >= refusal.Need || refusal.Have == 0 {
						t.Fatalf("it says %+v", *refusal)
					}
				}
			}
			low.want(least >= 8, "siege %d, cut %d: it counts %d", s.salt, cut, least)
		}
		if refusals == 0 {
			t.Error("it was never cut off")
		}
	}
}

// Each prefix has a live host and three dead ones, which no draw has yet had the chance to forget.
func TestDeadHostsGetFewRepeats(t *testing.T) {
	t.Parallel()
	const prefixes = 12_000
	var saved Snapshot
	for i := range prefixes {
		saved.Hosts = append(saved.Hosts, inPrefix(i, 4)...)
	}
	s := newSiege(t, prefixes, 1)
	s.hostile = 0
	s.join(Config{Saved: saved})
	s.passUntil(true, time.Minute)
	s.pass(10 * time.Second)
	tries := func() float64 {
		before := s.victim.x.Counters.Challenges
		asked := s.draws(time.Minute) * time.Minute.Seconds()
		return float64(s.victim.x.Counters.Challenges-before) / asked
	}
	serving := tries()
	s.blocked = prefixes
	s.passUntil(false, notice)
	s.pass(10 * time.Second)
	if cutOff := tries(); serving > 2 || cutOff > 2.5 {
		t.Errorf("a host gets %.2f challenges while the node serves, and %.2f while it is cut off", serving, cutOff)
	}
}

// One start says little, so this takes the mean of many.
func TestFirstTwentyRoundsAreWithinTwoPercentOfIndependentOnes(t *testing.T) {
	t.Parallel()
	const restarts = 40
	for _, c := range []struct {
		prefixes, dead int
		lag            time.Duration
	}{{240, 0, Step}, {240, 24, 0}, {2000, 0, 0}, {2000, 200, 0}} {
		var variety float64
		for seed := range uint64(restarts) {
			s, client := newSiege(t, c.prefixes, seed), new(Client)
			s.lag, s.blocked = c.lag, c.dead
			starts["restart"](s)
			s.passUntil(true, time.Minute)
			var h history
			for range 20 {
				h.take(s, client, 20)
				s.step()
			}
			variety += h.variety(0, s.live()) / restarts
		}
		if variety < 0.98 {
			t.Errorf("%+v: they hold %.1f%% as many prefixes", c, 100*variety)
		}
	}
}
