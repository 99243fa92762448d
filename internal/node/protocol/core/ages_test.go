package core

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/freeze"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// ages judges every peer of a victim by the true time since its challenge.
type ages struct {
	*clocks
	// lostBy has what the victim's clock had lost at each of its steps. Nothing is judged before blindUntil.
	lostBy     map[Instant]time.Duration
	blindUntil Instant
	// slew is what the clock loses in each step.
	slew             time.Duration
	request          Request
	refused, tooSoon int
}

func newAges(t *testing.T, prefixes int, seed uint64, wrongBy func(int) time.Duration) *ages {
	a := &ages{clocks: newClocks(t, prefixes, seed, wrongBy), lostBy: map[Instant]time.Duration{}}
	a.request = Request{Count: 20, Client: &a.victim.client}
	a.victim.KeepNeighbours(4)
	return a
}

// run takes a round and the neighbours in each step.
func (a *ages) run(span time.Duration) {
	a.t.Helper()
	for end := a.now + span; a.now < end; a.lostBy[a.now] = a.lost {
		round, err := a.victim.Sample(a.now, a.request, nil)
		if err != nil {
			a.refused++
		}
		a.tooSoon += min(round.TooSoon, 1)
		for _, p := range round.Peers {
			a.judge(p, cmp.Or(a.request.Needed, Lasts))
		}
		neighbours, refusal := a.victim.Neighbours(a.now, 4, nil)
		for i := 0; refusal == nil && i < len(neighbours); i++ {
			a.judge(&neighbours[i], Rest+Step)
		}
		a.lost += a.slew
		a.step()
	}
}

func (a *ages) judge(p *Peer, needed time.Duration) {
	a.t.Helper()
	stated, age := a.now-p.Challenged+a.victim.Uncounted(p.Challenged), a.now-p.Challenged+a.lost-a.lostBy[p.Challenged]
	if stated+needed > Validity || age > stated && a.now >= a.blindUntil {
		a.t.Fatalf("at %v, blind until %v, a peer of %v is given for %v as one of %v", a.now, a.blindUntil, age, needed, stated)
	}
}

// freeze allows stale peers for so long, but only if the freeze is longer than the margin, and no step of the date shows it.
func (a *ages) freeze(span time.Duration, dateIsSet bool, blind time.Duration) {
	if a.lost += span; dateIsSet {
		a.victim.DateStepped(a.now, min(span, time.Minute))
	} else if span > freeze.Unseen {
		a.blindUntil = a.now + blind
	}
}

func TestNoPeerIsOlderThanIsStated(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed+*reseed, 86))
			upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
			kind := seed % 4
			a := newAges(t, 300, seed, []func(int) time.Duration{dates["right dates"], dates["a third wrong"], dates["a fifth unknown"], noClocks}[kind])
			a.lag = []time.Duration{0, 500 * time.Millisecond, upTo(2500 * time.Millisecond)}[seed%3].Truncate(Step)
			a.outward = upTo(a.lag + 1)
			a.request.Needed = []time.Duration{0, time.Second + upTo(2*time.Second)}[random.IntN(2)]
			// The model's own round trips take up to three steps. Where many peers state no clock or a wrong one, a second check may be needed.
			blind := 2*time.Second + 2*(a.lag+3*Step)
			blind = []time.Duration{blind, 2 * blind, 2 * blind, MaxAge}[kind]
			a.run(2 * Validity)
			for range 5 {
				span, fault := upTo([]time.Duration{freeze.Unseen, 6 * time.Second, 12 * time.Second, time.Minute}[random.IntN(4)]), random.IntN(4)
				t.Logf("at %v, %v slower: fault %d of %v", a.now, a.lag, fault, span)
				switch {
				case fault == 0:
					a.victim.DateStepped(a.now, span)
					a.freeze(upTo(freeze.Unseen), false, blind)
				case fault == 1 && kind < 3:
					a.slew = upTo(Step / 12)
					a.run(2 * Validity)
					a.slew = 0
				default:
					a.freeze(span, fault == 2, blind)
				}
				a.run(Validity + upTo(10*time.Second))
				a.passUntil(true, time.Minute)
			}
		})
	}
}

// Chrony corrects a date that is ahead by running every clock slow, by up to a twelfth.
func TestASlewedClockCostsNoRound(t *testing.T) {
	t.Parallel()
	for seed, slew := range []time.Duration{Step / 11, Step / 20, -Step / 13} {
		a := newAges(t, 300, uint64(seed), dates["right dates"])
		a.run(Validity)
		before := a.victim.x.Counters.Challenges
		a.slew, a.refused, a.tooSoon = slew, 0, 0
		a.run(4 * time.Minute)
		t.Logf("%v a step: %d challenges a second, and %d of 960 rounds are too soon", slew, (a.victim.x.Counters.Challenges-before)/240, a.tooSoon)
		if a.refused > 0 || a.voided > 0 || a.tooSoon > 48 {
			t.Errorf("%d rounds were refused, and the proofs were voided %d times", a.refused, a.voided)
		}
		a.slew = 0
		if a.run(2 * time.Minute); a.victim.Uncounted(a.now) != freeze.Unseen {
			t.Errorf("two minutes later %v are still added to ages", a.victim.Uncounted(a.now))
		}
	}
}

func TestTheMarginCostsAFewDrawsAndNoRefusal(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		needed, lag    time.Duration
		draws, tooSoon int
	}{{briefly, 0, 20, 0}, {byAPoll, 0, 20, 0}, {0, 0, 22, 0}, {0, time.Second, 24, 4}, {0, 2500 * time.Millisecond, 26, 240}} {
		a := newAges(t, 5000, 1, dates["right dates"])
		a.request.Needed, a.lag = c.needed, c.lag
		a.run(7 * time.Minute)
		a.refused, a.tooSoon = 0, 0
		a.run(2 * time.Minute)
		draws := a.victim.view.DrawsPerSecond()
		if t.Logf("%+v: %d draws a second, for a margin of %v", c, draws, a.victim.Uncounted(a.now)); draws > c.draws || a.refused > 0 || a.tooSoon > c.tooSoon {
			t.Errorf("%d rounds were refused, and %d too soon", a.refused, a.tooSoon)
		}
	}
}

// An idle node has drawn nothing to make up for the seats that the margin ends.
func TestASamplerThatWakesANodeGetsIndependentRoundsButForTheEndOfABurst(t *testing.T) {
	t.Parallel()
	s := idleSiege(t, 3000)
	for range 10 {
		for i, h := range []habit{{gap: usualGap}, {idle: time.Hour}} {
			s.serve(7 * time.Minute)
			if rate := s.victim.status().DrawsPerSecond; rate != DefaultDraws {
				t.Fatalf("the idle node draws %d a second", rate)
			}
			c := &caller{habit: h}
			if s.serve(30*time.Second, c); c.tooSoon > 30*i {
				t.Errorf("%+v: %d seats come too soon", h, c.tooSoon)
			}
		}
	}
}

// A tenth of the peers can't make a link seem slow, and so shorten the seats.
func TestSlowAttackersDoNotWidenTheMargin(t *testing.T) {
	t.Parallel()
	a := newAges(t, 300, 1, dates["right dates"])
	a.tactic = func(prefix.Host, *wire.Packet, *wire.Packet) time.Duration { return 3 * time.Second }
	for range 300 {
		if a.run(time.Second); a.victim.Uncounted(a.now) != freeze.Unseen {
			t.Fatalf("at %v the margin is %v", a.now, a.victim.Uncounted(a.now))
		}
	}
}

// newAmongSpares has a victim that needs spares for its rounds, since a sixth of its peers are on standby.
func newAmongSpares(t *testing.T, wrongBy func(int) time.Duration) *ages {
	a := newAges(t, 24, 1, wrongBy)
	honest := a.honest
	a.honest = func(i int, request, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer && i >= 20 {
			reply.Flags |= wire.Standby
		}
		return honest(i, request, reply)
	}
	a.request.Count, a.request.MinDistinct = 23, 23
	a.run(2 * time.Minute)
	if a.tooSoon == 0 {
		t.Fatal("no round has needed a spare")
	}
	return a
}

func TestAStepOfTheDateEndsOldSparesToo(t *testing.T) {
	t.Parallel()
	a := newAmongSpares(t, noClocks)
	for range 4 {
		a.freeze(7*time.Second, true, 0)
		a.run(Validity + 5*time.Second)
	}
}

// In the seconds before a cut is noticed, attackers on standby may be all that answer.
func TestNoSpareOutlastsACut(t *testing.T) {
	t.Parallel()
	a := newAmongSpares(t, dates["right dates"])
	cutAt := a.now
	a.tactic = func(_ prefix.Host, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer {
			reply.Flags |= wire.Standby
		}
		return 0
	}
	a.blocked = 16
	a.passUntil(false, notice)
	healedAt := a.now
	a.blocked = 0
	a.passUntil(true, time.Minute)
	for range Validity / Step {
		round, _ := a.victim.Sample(a.now, a.request, nil)
		for _, p := range round.Peers {
			if p.Challenged > cutAt+2*time.Second && p.Challenged < healedAt-2*time.Second {
				t.Fatalf("%v after the heal it deals a peer from %v into the cut", a.now-healedAt, p.Challenged-cutAt)
			}
		}
		a.step()
	}
}

// Half of a check's witnesses then often state no clock, and it finds nothing.
func TestNoCheckTakesBackWhatAnotherHasFound(t *testing.T) {
	t.Parallel()
	found := 0
	for seed := range uint64(20) {
		a := newAges(t, 300, seed, func(i int) time.Duration { return time.Duration(i%3/2) * never })
		a.run(Validity)
		a.lost += 1750 * time.Millisecond
		var most time.Duration
		for range MaxAge / Step {
			a.run(Step)
			added := a.victim.Uncounted(a.now)
			if added < most {
				t.Fatalf("seed %d: it adds %v to ages, after %v", seed, added, most)
			}
			most = added
		}
		found += oneIf(most > freeze.Unseen)
	}
	if found < 5 {
		t.Errorf("only %d nodes have found the freeze", found)
	}
}

func TestANeighbourThatLeavesCausesNoRefusalUnderAWideMargin(t *testing.T) {
	t.Parallel()
	for _, slowed := range []func(*ages){func(a *ages) { a.slew = Step / 11 }, func(a *ages) { a.lag = 2 * time.Second }} {
		a, gone := newAges(t, 300, 1, dates["right dates"]), map[int]bool{}
		honest := a.honest
		a.honest = func(i int, request, reply *wire.Packet) time.Duration {
			if gone[i] {
				return time.Hour
			}
			return honest(i, request, reply)
		}
		slowed(a)
		a.run(2 * time.Minute)
		for step := range 5 * time.Minute / Step {
			neighbours, refusal := a.victim.Neighbours(a.now, 4, nil)
			if refusal != nil {
				t.Fatalf("after %d have left: %v", len(gone), refusal)
			}
			if step%160 == 0 {
				gone[indexOf(neighbours[step/160%3].Host)] = true
			}
			a.run(Step)
		}
	}
}

func TestTheNeighboursOfARefusalAfterAFreezeAreSaidToHaveExpired(t *testing.T) {
	t.Parallel()
	a := newAges(t, 300, 1, dates["right dates"])
	a.run(Validity)
	a.freeze(time.Minute, false, 0)
	a.passUntil(false, 6*time.Second)
	neighbours, refusal := a.victim.Neighbours(a.now, 4, nil)
	if len(neighbours) != 4 || refusal == nil {
		t.Fatalf("%d neighbours, and the refusal %v", len(neighbours), refusal)
	}
	for _, p := range neighbours {
		if age := a.now - p.Challenged + a.victim.Uncounted(p.Challenged); age < Validity {
			t.Errorf("one is said to be %v old", age)
		}
	}
}
