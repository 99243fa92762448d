package core

import (
	"testing"
	"time"
)

func TestAFirstViewOnAFullHostIsDrawnSlowlyAndLastsItsCaller(t *testing.T) {
	t.Parallel()
	const seeds = 10
	// heals returns the challenges a second until the victim serves, if a share of its steps are late.
	heals := func(late float64) (pace float64) {
		var first spells
		for seed := range uint64(seeds) {
			s := newSiege(t, 3000, seed)
			s.settle(Config{})
			s.blocked = s.prefixes / 2
			s.serve(time.Minute)
			s.blocked, s.each = 0, func() {
				if s.victim.SetLate(0); s.random.Float64() < late {
					s.victim.SetLate(time.Second)
				}
			}
			healed, before := s.now, s.victim.x.Counters.Challenges
			s.passUntil(true, 30*time.Second)
			pace += float64(s.victim.x.Counters.Challenges-before) / (s.now - healed).Seconds() / seeds
			c := &caller{habit: habit{gap: usualGap}}
			s.serve(10*time.Second, c)
			first = append(first, c.seen)
		}
		t.Logf("%.0f%% late: %.0f challenges a second; %s", 100*late, pace, first.wantIndependent(t, 3000))
		return pace
	}
	if idle := heals(0); heals(0.25) > 0.8*idle || heals(1) > 0.7*idle {
		t.Fail()
	}
}

func TestOneLongWaitForACoreIsSoonForgotten(t *testing.T) {
	t.Parallel()
	s := idleSiege(t, 300)
	s.victim.SetLate(time.Hour)
	s.each = func() { s.victim.SetLate(5 * time.Millisecond) }
	if s.serve(5 * time.Second); s.victim.x.Spare() != 1 {
		t.Errorf("a first view would get %.0f%% of its haste", 100*s.victim.x.Spare())
	}
}

// A stream drops the rounds that it has drawn ahead when its node refuses, and says so.
func TestRoundsDroppedForARefusalAddNoDrawsToTheHeal(t *testing.T) {
	t.Parallel()
	s, c := idleSiege(t, 3000), &caller{habit: habit{gap: usualGap}}
	s.serve(70*time.Second, c)
	usual := s.victim.status().DrawsPerSecond
	for s.blocked = s.prefixes / 2; s.victim.Serving(s.now + Step); {
		s.serve(Step, c)
	}
	s.victim.Discount(&c.client, 20*int(MaxAhead/usualGap))
	s.serve(25 * time.Second)
	if rate := s.victim.status().DrawsPerSecond; rate > usual+1 {
		t.Errorf("it is to draw %d a second, for %d before the cut", rate, usual)
	}
}

// The cores are fullest as all nodes of a host begin to serve, so that is when their readers miss rounds.
func TestMissedSampleCostsFewDrawsWheneverItComes(t *testing.T) {
	t.Parallel()
	for _, missed := range []int{1, 3, 8} {
		for _, used := range []int{0, 2, 5, 12, 200} {
			s, c := idleSiege(t, 3000), &caller{habit: habit{gap: usualGap, needed: briefly}}
			s.serve(time.Duration(used+missed)*usualGap, c)
			s.victim.Discount(&c.client, 20*missed)
			before := s.victim.x.Counters.Seatings
			s.serve(90*time.Second, c)
			further := int(s.victim.x.Counters.Seatings-before) - 90*20
			if t.Logf("%d rounds missed after %d: %d more draws, and %d samples too soon", missed, used, further, c.tooSoon); further > 4*20*missed {
				t.Fail()
			}
		}
	}
}
