package core

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// habit is a way of asking.
type habit struct {
	// gap lies between two rounds, and idle after every 20.
	gap, idle time.Duration
	// sizes are taken in turn; none means 20.
	sizes []int
	// uneven gaps are exponential.
	uneven, unstated bool
	// A fickle caller is a new user for every round.
	fickle bool
	// It misses one round in missOneIn, and says so lateBy rounds later.
	missOneIn, lateBy int
	// needed is as in Request.
	needed time.Duration
}

// caller asks by a habit, and keeps what it has seen.
type caller struct {
	habit
	client         Client
	next           Instant
	calls, tooSoon int
	missed         []int
	seen           history
}

func (c *caller) ask(s *siege) {
	request := Request{Count: 20, Client: &c.client, Needed: c.needed}
	if c.sizes != nil {
		request.Count = c.sizes[c.calls%len(c.sizes)]
	}
	if c.unstated {
		request.Client = nil
	} else if c.fickle {
		request.Client = new(Client)
	}
	round, err := s.victim.Sample(c.next, request, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	if c.missOneIn > 0 && s.random.IntN(c.missOneIn) == 0 {
		c.missed = append(c.missed, round.Distinct)
	} else {
		c.missed, c.tooSoon = append(c.missed, 0), c.tooSoon+round.TooSoon
		c.seen.add(round)
	}
	if len(c.missed) > c.lateBy {
		s.victim.Discount(request.Client, c.missed[0])
		c.missed = c.missed[1:]
	}
	gap := c.gap
	if c.uneven {
		gap = time.Duration(s.random.ExpFloat64() * float64(gap))
	}
	if c.calls++; c.calls%streakRounds == 0 {
		gap += c.idle
	}
	c.next += gap
}

// serve runs for a time, in which the callers ask between the steps. They forget what they had seen before.
// It returns the challenges sent each second.
func (s *siege) serve(span time.Duration, callers ...*caller) float64 {
	for _, c := range callers {
		c.seen, c.tooSoon, c.next = nil, 0, max(c.next, s.now)
	}
	before := s.victim.x.Counters.Challenges
	for end := s.now + span; s.now < end; s.step() {
		for len(callers) > 0 {
			c := slices.MinFunc(callers, func(a, b *caller) int { return cmp.Compare(a.next, b.next) })
			if c.next >= s.now+Step {
				break
			}
			c.ask(s)
		}
	}
	return float64(s.victim.x.Counters.Challenges-before) / span.Seconds()
}

// idleSiege returns one whose victim serves, and has had no caller.
func idleSiege(t *testing.T, prefixes int) *siege {
	t.Helper()
	s := newSiege(t, prefixes, 1)
	s.settle(Config{})
	return s
}

// haunt keeps dead prefixes in the victim's memory, so many for each live one.
func (s *siege) haunt(ghosts float64) {
	s.each = func() {
		dead := int(ghosts * float64(s.prefixes))
		for range min(s.prefixes+dead-s.victim.memory.Len(), dead) {
			ghost := public(s.prefixes + s.random.IntN(2*dead))
			s.victim.memory.Vouch(s.victim.x.Rules.Of(ghost), ghost)
		}
	}
}
