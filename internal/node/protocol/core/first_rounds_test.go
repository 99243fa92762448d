package core

import (
	"testing"
	"time"
)

// Each caller is new, and comes once the draws have fallen back.
func TestFirstRoundsAfterIdlenessAreIndependent(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]habit{
		"a burst": {idle: time.Hour}, "an unstated burst": {idle: time.Hour, unstated: true},
		"4 a second": {gap: usualGap}, "4 a second, unstated": {gap: usualGap, unstated: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, tooSoon := idleSiege(t, 3000), 0
			var seen spells
			for range 30 {
				c := &caller{habit: h}
				c.needed = byAPoll
				s.serve(10*time.Second, c)
				seen, tooSoon = append(seen, c.seen), tooSoon+c.tooSoon
				s.serve(2*time.Minute + Step)
			}
			t.Logf("%s, %d seats too soon", seen.wantIndependent(t, s.prefixes), tooSoon)
			if slots, rate := s.victim.view.Slots(), s.victim.status().DrawsPerSecond; slots != 420 || rate != DefaultDraws {
				t.Errorf("two minutes later it has %d slots, and draws %d a second", slots, rate)
			}
		})
	}
}

func TestFirstRoundsOfANewNodeAreIndependent(t *testing.T) {
	t.Parallel()
	for _, unstated := range []bool{false, true} {
		var seen, first spells
		tooSoon := 0
		for seed := range uint64(20) {
			s, c := newSiege(t, 3000, seed), &caller{habit: habit{gap: usualGap, unstated: unstated}}
			s.join(Config{})
			s.passUntil(true, time.Minute)
			s.serve(time.Minute, c)
			seen, first, tooSoon = append(seen, c.seen), append(first, c.seen[:2*streakRounds]), tooSoon+c.tooSoon
		}
		if breadth := first.breadth() / first.independent(3000, newWorld(t).random).breadth(); breadth < 0.98 {
			t.Errorf("unstated %v: the first ten seconds have %.3f of the prefixes", unstated, breadth)
		}
		t.Logf("unstated %v: %s, %d seats too soon", unstated, seen.wantIndependent(t, 3000), tooSoon)
	}
}

// A second user of the same caller needs seats of its own, so it may lack some at first.
func TestSecondUsersRoundsAreApartFromItsFirstOn(t *testing.T) {
	t.Parallel()
	for _, kin := range []*Kin{nil, {}} {
		s, first := idleSiege(t, 3000), &caller{habit: habit{gap: usualGap}, client: Client{Kin: kin}}
		var seen spells
		for range 20 {
			s.serve(2*time.Minute+Step, first)
			second := &caller{habit: first.habit, client: Client{Kin: kin}}
			s.serve(time.Minute, first, second)
			if seen = append(seen, second.seen); first.tooSoon > 0 || second.tooSoon > 0 != (kin != nil) {
				t.Fatalf("%d of the first's seats came too soon, and %d of the second's", first.tooSoon, second.tooSoon)
			}
		}
		t.Log(seen.wantIndependent(t, s.prefixes))
	}
}

// A step falls between their first rounds and their second, when they still look like one hasty unstated caller.
func TestBurstsOfUsersThatBeginTogetherAreIndependent(t *testing.T) {
	t.Parallel()
	s, callers := idleSiege(t, 3000), []*caller{{}, {}, {}, {}}
	for round := range streakRounds {
		for _, c := range callers {
			c.next, c.needed = s.now, byAPoll
			c.ask(s)
		}
		if round == 0 {
			s.serve(Rest)
		}
	}
	seen := spells{callers[0].seen, callers[1].seen, callers[2].seen, callers[3].seen}
	if breadth := seen.breadth() / seen.independent(s.prefixes, s.random).breadth(); breadth < 0.95 {
		t.Errorf("they meet %.2f of the prefixes of independent draws", breadth)
	}
}
