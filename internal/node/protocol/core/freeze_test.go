package core

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/freeze"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// clocks is a siege whose hosts state their clocks. The victim's is the siege's own, so a freeze moves all the others.
type clocks struct {
	*siege
	// lost is the time for which the victim has been frozen, and voided counts the calls of Config.Paused.
	lost   time.Duration
	voided int
	// wrongBy is the error in an honest host's date, or never if it states none. liesBy is what attackers add to the victim's clock.
	wrongBy func(i int) time.Duration
	liesBy  func() time.Duration
	// outward is the part of the siege's lag that passes before a challenge is read.
	outward time.Duration
}

var dates = map[string]func(i int) time.Duration{
	"right dates":     func(int) time.Duration { return 0 },
	"a third wrong":   func(i int) time.Duration { return time.Duration(max(i%3-1, 0)*(i%7-3)) * time.Hour },
	"a fifth unknown": func(i int) time.Duration { return time.Duration(i%5/4) * never },
}

func scatteredDates(i int) time.Duration { return time.Duration(i*7919%1000) * time.Minute }

// newClocks has the victim serve. Attackers go by its clock, which hides a freeze best.
func newClocks(t *testing.T, prefixes int, seed uint64, wrongBy func(int) time.Duration) *clocks {
	c := &clocks{siege: newSiege(t, prefixes, seed), wrongBy: wrongBy, liesBy: func() time.Duration { return 0 }}
	state := func(reply *wire.Packet, ahead time.Duration) { reply.Facts.Clock = c.victim.x.Clock(c.now + ahead) }
	c.honest = func(i int, _, reply *wire.Packet) time.Duration {
		// A peer reads a challenge at its next step.
		held := time.Duration(c.random.IntN(3)) * Step
		if wrong := c.wrongBy(i); wrong != never {
			state(reply, c.outward+held+c.lost+wrong)
		}
		return held
	}
	c.tactic = func(_ prefix.Host, _, reply *wire.Packet) time.Duration {
		state(reply, c.liesBy())
		return 0
	}
	c.join(Config{Paused: func() { c.voided++ }})
	c.passUntil(true, time.Minute)
	c.passWhile(true, time.Duration(c.random.IntN(120))*Step)
	return c
}

// thaw ends a freeze, and returns for how long the victim then deals peers from before it, without adding it to their ages.
func (c *clocks) thaw(frozen time.Duration, dateIsSet bool) (stale time.Duration) {
	c.lost += frozen
	thawed := c.now
	if dateIsSet {
		c.victim.DateStepped(c.now, min(frozen, time.Minute))
	}
	for c.now < thawed+Validity {
		round, _ := c.victim.Sample(c.now, Request{Count: 20, Client: &c.victim.client, AllowPartial: true}, nil)
		neighbours, refusal := c.victim.Neighbours(c.now, 4, nil)
		for i := 0; refusal == nil && i < len(neighbours); i++ {
			round.Peers = append(round.Peers, &neighbours[i])
		}
		for _, p := range round.Peers {
			if p.Challenged <= thawed && c.victim.freeze.Uncounted(p.Challenged) < frozen {
				stale = c.now - thawed + Step
			}
		}
		c.step()
	}
	return stale
}

func TestPeersTellANodeThatItWasFrozen(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for name, wrongBy := range dates {
			var longest, sum time.Duration
			const seeds = 12
			for seed := range uint64(seeds) {
				c := newClocks(t, prefixes, seed, wrongBy)
				c.victim.KeepNeighbours(4)
				c.passWhile(true, 10*time.Second)
				stale := c.thaw([]time.Duration{4 * time.Second, 45 * time.Second, 1000 * time.Hour}[seed%3], false)
				if longest, sum = max(longest, stale), sum+stale; c.voided != 1 || !c.serving() {
					t.Errorf("%s, seed %d: the proofs were voided %d times: %s", name, seed, c.voided, c.describe())
				}
			}
			if t.Logf("%s: stale peers for %v, and %v at most", name, sum/seeds, longest); longest > 6*time.Second {
				t.Error("that is too long")
			}
		}
	})
}

// Peers' clocks are read somewhere on the way, so the link's delay adds to what they can't show.
func TestASlowLinkHidesNoLongFreeze(t *testing.T) {
	t.Parallel()
	for seed, lag := range []time.Duration{0, 500 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond} {
		for _, frozen := range []time.Duration{freeze.Unseen + lag + time.Second/2, 45 * time.Second} {
			c := newClocks(t, 300, uint64(seed), dates["right dates"])
			c.victim.KeepNeighbours(4)
			c.lag, c.outward = lag, lag/2
			c.idle(Validity)
			c.passUntil(true, time.Minute)
			stale := c.thaw(frozen, false)
			if t.Logf("%v slower, frozen for %v: stale peers for %v", lag, frozen, stale); c.voided > 1 || stale > 6*time.Second+2*lag {
				t.Errorf("that is too long, or the proofs were voided %d times", c.voided)
			}
		}
	}
}

// Until a packet has told it, a node is in the very state that it would have without the freeze.
func TestPeersAreStaleJustAfterALongFreeze(t *testing.T) {
	t.Parallel()
	c := newClocks(t, 300, 1, dates["right dates"])
	c.victim.KeepNeighbours(4)
	c.passWhile(true, Validity)
	stale := c.thaw(time.Minute, false)
	knownbug.Shows(t, "frozen-machine-serves-stale", stale > 0, "peers from before it are dealt for %v", stale)
}

// On a starved host, answers are read late at one time and challenges leave late at another.
func TestADelayThatComesGoesOrChangesSidesIsNoFreeze(t *testing.T) {
	t.Parallel()
	const delay = 2500 * time.Millisecond
	c := newClocks(t, 300, 1, scatteredDates)
	for _, spell := range [][2]time.Duration{{delay, 0}, {}, {delay, delay}, {}, {delay, delay / 2}, {delay, 0}, {delay, delay}, {delay, 0}} {
		c.lag, c.outward = spell[0], spell[1]
		if c.idle(Validity); c.voided > 0 {
			t.Fatalf("with %v of %v on the way out, the proofs were voided", c.outward, c.lag)
		}
	}
}

func TestNoStalePeerFollowsAFreezeAfterWhichTheDateIsSet(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed, wrongBy := range []func(int) time.Duration{dates["right dates"], scatteredDates, func(int) time.Duration { return never }} {
			for _, frozen := range []time.Duration{8*time.Second + 1, time.Hour} {
				c := newClocks(t, prefixes, uint64(seed), wrongBy)
				c.victim.KeepNeighbours(4)
				c.passWhile(true, 10*time.Second)
				if stale := c.thaw(frozen, true); stale > 0 || c.voided != 1 || !c.serving() {
					t.Errorf("case %d, frozen for %v: stale peers for %v, voided %d times: %s", seed, frozen, stale, c.voided, c.describe())
				}
			}
		}
	})
}

func TestAStepOfTheDateCostsOnlyARoundTrip(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed, wrongBy := range []func(int) time.Duration{dates["right dates"], scatteredDates} {
			c := newClocks(t, prefixes, uint64(seed), wrongBy)
			c.liesBy = func() time.Duration { return c.now }
			var refused time.Duration
			const steps, gap = 20, 32 * time.Second
			for range steps {
				c.victim.DateStepped(c.now, time.Minute)
				c.wantRefusal(ErrCatchingUp)
				took := c.passUntil(true, 2*time.Second)
				c.passWhile(true, gap-took)
				refused += took
			}
			if t.Logf("each step costs %v", refused/steps); c.voided > 0 || refused > steps*gap/20 {
				t.Errorf("that is over 5%%, or the proofs were voided %d times", c.voided)
			}
		}
	})
}

// rounds deals one in each step for a time. It counts those that are refused or too soon, and wants no peer to be older in truth than is said.
// The victim was frozen at the times in froze, each time for so long.
func (c *clocks) rounds(span time.Duration, froze []time.Duration, each time.Duration) (refused, tooSoon int) {
	for end := c.now + span; c.now < end; c.step() {
		round, err := c.victim.Sample(c.now, Request{Count: 20, Client: &c.victim.client}, nil)
		if err != nil {
			refused++
		} else if round.TooSoon > 0 {
			tooSoon++
		}
		neighbours, refusal := c.victim.Neighbours(c.now, 4, nil)
		for i := 0; refusal == nil && i < len(neighbours); i++ {
			round.Peers = append(round.Peers, &neighbours[i])
		}
		for _, p := range round.Peers {
			age := c.now - p.Challenged
			stated := age + c.victim.Uncounted(p.Challenged)
			for _, at := range froze {
				if p.Challenged <= at {
					age += each
				}
			}
			if age > stated || stated >= Validity {
				c.t.Fatalf("a peer of %v is dealt as one of %v", age, stated)
			}
		}
	}
	return refused, tooSoon
}

func noClocks(int) time.Duration { return never }

func TestAStepOfUpToEightSecondsCostsNoRound(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for name, wrongBy := range map[string]func(int) time.Duration{"right dates": dates["right dates"], "a fifth unknown": dates["a fifth unknown"], "no clocks": noClocks} {
			for _, gain := range []time.Duration{time.Second, 4 * time.Second, 8 * time.Second} {
				c := newClocks(t, prefixes, uint64(gain), wrongBy)
				c.victim.KeepNeighbours(4)
				c.passWhile(true, 10*time.Second)
				var refused, tooSoon int
				for range 4 {
					c.victim.DateStepped(c.now, gain)
					r, s := c.rounds(32*time.Second, nil, 0)
					refused, tooSoon = refused+r, tooSoon+s
				}
				if t.Logf("%s, %v: %d of 512 rounds are too soon", name, gain, tooSoon); refused > 0 || c.voided > 0 {
					t.Errorf("%d were refused, and the proofs were voided %d times", refused, c.voided)
				}
			}
		}
	})
}

func TestShortFreezesAfterWhichTheDateIsSetAreAddedToAges(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed, wrongBy := range []func(int) time.Duration{dates["right dates"], scatteredDates, noClocks} {
			for _, each := range []time.Duration{700 * time.Millisecond, 2 * time.Second, 3 * time.Second, 8 * time.Second} {
				c := newClocks(t, prefixes, uint64(seed), wrongBy)
				c.victim.KeepNeighbours(4)
				c.passWhile(true, 10*time.Second)
				var froze []time.Duration
				for i, gap := range []int{35, 3, 3, 12, 3, 35} {
					c.lost, froze = c.lost+each, append(froze, c.now)
					c.victim.DateStepped(c.now, each+time.Duration(i/5)*6*time.Second) // the last date was slow as well
					c.rounds(time.Duration(gap)*time.Second, froze, each)
				}
				c.passUntil(true, 15*time.Second)
			}
		}
	})
}

func TestAttackersClocksStopNoNode(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for name, wrongBy := range map[string]func(int) time.Duration{
			"right dates": dates["right dates"], "scattered dates": scatteredDates,
			"no clocks":       func(int) time.Duration { return never },
			"half have none":  func(i int) time.Duration { return time.Duration(i%2) * never },
			"slow, then fast": dates["right dates"],
		} {
			for _, lie := range []string{"leaps", "random"} {
				t.Run(fmt.Sprint(name, ", ", lie), func(t *testing.T) {
					c := newClocks(t, prefixes, 7, wrongBy)
					random := rand.New(rand.NewPCG(1, 2))
					c.liesBy = func() time.Duration {
						if lie == "random" {
							return time.Duration(random.Int64N(int64(time.Hour))) - time.Hour/2
						}
						return c.now.Truncate(5 * time.Second)
					}
					c.blocked = prefixes / 8
					before := c.victim.x.Counters.Challenges
					for minute := range 10 {
						if name == "slow, then fast" {
							c.lag = time.Duration(minute%2) * 2 * time.Second
						}
						c.idle(time.Minute)
					}
					if t.Logf("%d challenges a second", (c.victim.x.Counters.Challenges-before)/600); c.voided > 0 {
						t.Errorf("the proofs were voided %d times", c.voided)
					}
				})
			}
		}
	})
}

func TestAFreezeEarlyInAProofIsNoticed(t *testing.T) {
	inEachSize(t, func(t *testing.T, prefixes int) {
		for seed := range uint64(12) {
			c := newClocks(t, prefixes, seed, dates["right dates"])
			c.victim.KeepNeighbours(4)
			c.lost += 5 * time.Second
			c.passUntil(false, 6*time.Second)
			c.idle(time.Duration(1+seed) * Step)
			if stale := c.thaw(35*time.Second, false); stale > 0 {
				t.Errorf("seed %d: stale peers for %v, voided %d times", seed, stale, c.voided)
			}
			c.passUntil(true, 30*time.Second)
		}
	})
}

// Scattered dates keep checks running, and for some seconds after a loss many witnesses are silent.
func TestASuddenLossGivesAttackersClocksNoMoreSay(t *testing.T) {
	t.Parallel()
	voided := 0
	for seed := range uint64(40) {
		c := newClocks(t, 300, seed, scatteredDates)
		c.liesBy = func() time.Duration { return c.now }
		c.idle(15 * time.Second)
		c.blocked = c.prefixes / 4
		c.idle(20 * time.Second)
		voided += c.voided
	}
	// Chance gives one in about 1,000 nodes.
	if t.Logf("%d of 40 nodes voided their proofs", voided); voided > 1 {
		t.Fail()
	}
}

// Each is too short for peers' clocks to show, but a proof outlasts several.
func TestShortFreezesDoNotAddUpUnseen(t *testing.T) {
	t.Parallel()
	const each, gap = 1700 * time.Millisecond, 12500 * time.Millisecond
	for seed := range uint64(6) {
		c := newClocks(t, 5000, seed, dates["right dates"])
		c.passWhile(true, Validity)
		for range 2 {
			c.lost += each
			c.idle(gap)
		}
		if added := c.victim.Uncounted(c.now - 2*gap); c.voided == 0 && added < c.lost {
			t.Errorf("seed %d: peers have become %v older than they seem, and %v are added", seed, c.lost, added)
		}
	}
}
