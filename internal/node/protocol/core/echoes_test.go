package core

import (
	"testing"
	"time"
)

// A user is short of seats for some seconds after each of these events, which an average over a minute would hide.
func TestRoundsDoNotEchoWhileAUserIsShortOfSeats(t *testing.T) {
	t.Parallel()
	const stretch, span = 5 * time.Second, 40 * time.Second
	start := func(*siege, *caller) {}
	idle := func(s *siege, _ *caller) { s.serve(30 * time.Second) }
	jump := func(s *siege, c *caller) {
		s.serve(30*time.Second, c)
		c.gap = fastGap
	}
	usual, fast := habit{gap: usualGap}, habit{gap: fastGap}
	for name, event := range map[string]struct {
		habit
		happen func(*siege, *caller)
	}{
		"a start": {usual, start}, "a fast start": {fast, start}, "an unstated start": {habit{gap: usualGap, unstated: true}, start},
		"a heal": {usual, heal}, "a fast heal": {fast, heal},
		"a jump from idleness": {fast, idle}, "a jump from four a second": {usual, jump},
	} {
		for dead, ghosts := range map[string]float64{"every lie": 0, "a tenth dead": 0.11, "a third dead": 0.5} {
			t.Run(name+", "+dead, func(t *testing.T) {
				t.Parallel()
				var echoes, rounds [span / stretch]int
				// A slower caller takes more seeds, or a single round would decide.
				for seed := range uint64(10 + 30*oneIf(event.gap == usualGap)) {
					s, c := hauntedStart(t, seed, ghosts), &caller{habit: event.habit}
					event.happen(s, c)
					s.serve(span, c)
					each := int(stretch / c.gap)
					for n := range c.seen {
						rounds[n/each]++
					}
					for _, n := range c.seen.echoes() {
						echoes[n/each]++
					}
				}
				for k := range echoes {
					if 200*echoes[k] >= rounds[k] {
						t.Fatalf("of %d rounds in each %v, these share over half with an earlier one: %v", rounds[k], stretch, echoes)
					}
				}
				t.Log(echoes)
			})
		}
	}
}

// heal has a caller ask until a cut, and returns once the victim serves after it.
func heal(s *siege, c *caller) {
	s.serve(10*time.Second, c)
	s.blocked = s.prefixes
	s.serve(time.Minute + notice)
	s.blocked = 0
	s.passUntil(true, time.Minute)
	// Now and then it proves a lower reach first, and a caller that has yet to ask would be on trial.
	for end := s.now + 10*time.Second; s.victim.gate.Pressed() && s.now < end; {
		s.step()
	}
}

// A third of the memory is dead, so the caller goes through its few seats seven times or more before others come.
func TestSeatsOfARoundDoNotMeetAgainManyTurnsLater(t *testing.T) {
	t.Parallel()
	echoes := 0
	for seed := range uint64(70) {
		s, c := hauntedStart(t, 100+seed, 0.5), &caller{habit: habit{gap: fastGap}}
		heal(s, c)
		s.serve(10*time.Second, c)
		echoes += len(c.seen.echoes())
	}
	if t.Logf("%d rounds share over half with an earlier one", echoes); echoes > 7 {
		t.Fail()
	}
}

// hauntedStart returns a siege whose victim has just begun to serve, with so many ghosts for each live prefix, or else under every lie.
func hauntedStart(t *testing.T, seed uint64, ghosts float64) *siege {
	t.Helper()
	s := newSiege(t, 3000, seed)
	if ghosts == 0 {
		s.tellEveryLie()
		s.join(Config{})
	} else {
		s.haunt(ghosts)
		s.join(Config{Saved: Snapshot{Hosts: s.decayedDisk(1).Hosts}})
	}
	s.passUntil(true, time.Minute)
	return s
}

// The caller asks from the node's first moment, and is refused until there are seats for 20 rounds.
func TestFirstRoundsOfAHastyCallerAreIndependent(t *testing.T) {
	t.Parallel()
	for dead, ghosts := range map[string]float64{"none dead": 0, "a tenth dead": 0.11} {
		var first spells
		var waited time.Duration
		const seeds = 20
		for seed := range uint64(seeds) {
			s, c := newSiege(t, 3000, seed), &caller{habit: habit{gap: fastGap}}
			s.haunt(ghosts)
			for s.join(Config{}); !s.serving(); s.step() {
				for range Step / fastGap {
					_, _ = s.victim.Sample(s.now, Request{Count: 20, Client: &c.client}, nil) // it is refused
				}
				if waited += Step; waited > seeds*time.Minute {
					t.Fatal(s.describe())
				}
			}
			s.serve(5*time.Second, c)
			first = append(first, c.seen)
		}
		t.Logf("%s: after %v, %s", dead, waited/seeds, first.wantIndependent(t, 3000))
	}
}
