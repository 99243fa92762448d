package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// killInTurn has up to so many honest hosts down at a time, each for 4 to 34 s. The victim hears of one soon after its return.
func (s *siege) killInTurn(most int) {
	back := map[int]Instant{}
	s.honest = func(i int, _, _ *wire.Packet) time.Duration {
		if s.now < back[i] {
			return never
		}
		return 0
	}
	s.each = func() {
		for i := range s.prefixes {
			if at, killed := back[i]; killed && s.now >= at+Step {
				delete(back, i)
				s.victim.memory.Vouch(s.victim.x.Rules.Of(s.host(i)), s.host(i))
			}
		}
		if len(back) < most && s.random.IntN(20) == 0 {
			back[s.hostile+s.random.IntN(s.prefixes-s.hostile)] = s.now + time.Duration(4+s.random.IntN(30))*time.Second
		}
	}
}

// Over a quarter of its picks repeat a prefix, and how many do varies with luck and with the prefixes that are left.
func TestUsualUserOfFewPrefixesGetsNoSeatTooSoonWhilePeersDie(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s, c := newSiege(t, 40, seed), &caller{habit: habit{gap: usualGap}}
		s.settle(Config{})
		s.loss = 0.02
		s.killInTurn(3)
		s.serve(jumpTime, c)
		if s.serve(200*time.Second, c); c.tooSoon > 0 {
			t.Errorf("siege %d: %d seats came too soon", seed, c.tooSoon)
		}
	}
}

// Most extra draws take an answer that another has just had.
func TestDemandAmongFewPrefixesTakesFewChallenges(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		habit
		mostChallenges float64
	}{{habit{gap: usualGap}, 24}, {habit{gap: fastGap}, 26}, {habit{gap: usualGap, unstated: true}, 35}} {
		s, user := idleSiege(t, 40), &caller{habit: c.habit}
		s.serve(jumpTime, user)
		challenges := s.serve(5*time.Minute, user)
		if t.Logf("%+v: %.1f challenges a second", c.habit, challenges); challenges > c.mostChallenges || user.tooSoon > 0 {
			t.Errorf("want at most %v, and none of the %d seats that came too soon", c.mostChallenges, user.tooSoon)
		}
	}
}

// A prefix with many hosts has its answers taken again least often, and a quick one soonest.
func TestReusedAnswersMoveNoShare(t *testing.T) {
	t.Parallel()
	for name, tactic := range map[string]func(*siege){
		"many hosts": func(s *siege) {
			s.each = func() {
				fake := beside(public(s.random.IntN(s.hostile)), s.random.IntN(250))
				s.victim.memory.Vouch(s.victim.x.Rules.Of(fake), fake)
			}
		},
		"slow honest hosts": func(s *siege) { s.lag = 750 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, c := idleSiege(t, 100), &caller{habit: habit{gap: usualGap, unstated: true}}
			tactic(s)
			s.serve(time.Minute, c)
			s.serve(30*time.Minute, c)
			var got share
			for _, p := range slices.Concat(c.seen...) {
				got.add([]*Peer{{Host: s.host(p)}}, s.isHostile)
			}
			// Luck moves it by 0.08 points.
			got.wantAtMost(t, 10.3)
		})
	}
}

func TestReusedAnswersHideNoCut(t *testing.T) {
	t.Parallel()
	for _, blocked := range []int{14, 20, 40} {
		var got share
		var slowest time.Duration
		for seed := range uint64(20) {
			s, c := newSiege(t, 40, seed), &caller{habit: habit{gap: fastGap, unstated: true}}
			s.settle(Config{})
			s.serve(jumpTime+time.Duration(seed)*Step, c)
			s.blocked = blocked
			cut := s.now
			for ; s.serving() && s.now-cut < time.Minute; s.step() {
				for range Step / fastGap {
					round, _ := s.victim.Sample(s.now, Request{Count: 20}, nil)
					got.add(round.Peers, s.isHostile)
				}
			}
			slowest = max(slowest, s.now-cut)
		}
		if t.Logf("without %d of 40 it refuses within %v", blocked, slowest); slowest > notice {
			t.Errorf("want %v", notice)
		}
		got.wantAtMost(t, 11.5)
	}
}
