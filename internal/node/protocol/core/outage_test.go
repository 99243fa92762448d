package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// wantServed fails the test unless so many percent of the requests were served, at least and at most.
func (o odds) wantServed(t testing.TB, least, most float64) {
	t.Helper()
	if served := 100 * o.all / o.asked; served < least || served > most {
		t.Errorf("%.1f%% of the requests were served, want %v to %v%%", served, least, most)
	}
}

func (o *outage) wantMargin() {
	o.t.Helper()
	if percent, margin := o.worstWindows(0.95); percent == 0 || percent > 15 || margin < leastMargin {
		o.t.Errorf("the worst full window is %.1f%% hostile, and the least margin is %.2f standard errors", percent, margin)
	}
}

// awaitPressed runs until the victim is pressed. Just under its floor that takes minutes.
func (o *outage) awaitPressed(limit time.Duration) {
	o.t.Helper()
	for end := o.now + limit; !o.victim.gate.Pressed(); o.step() {
		if o.now >= end {
			o.t.Fatalf("siege %d is not pressed within %v: %s", o.salt, limit, o.describe())
		}
	}
}

// The model has no churn, so 24.8% stands for a loss of 24%.
func TestLossOf24PercentIsServedThroughAndItsDrawsEndWithIt(t *testing.T) {
	t.Parallel()
	stops := allowMisses(t, 2)
	for seed, prefixes := range slices.Repeat([]int{200, 1500, 12_000}, 4) {
		o := newOutage(t, prefixes, uint64(seed))
		o.settle(Config{})
		if o.lose(24.8); !stops.wantServed(o, 7*time.Minute) {
			continue
		}
		if status := o.victim.status(); !status.Pressed || status.DrawsPerSecond != 96 {
			t.Errorf("among %d prefixes it is pressed: %v, and draws %d a second", prefixes, status.Pressed, status.DrawsPerSecond)
		}
		o.lose(0)
		o.during(3*time.Minute).wantServed(t, 100, 100)
		if status := o.victim.status(); status.Pressed || status.DrawsPerSecond > 24 {
			t.Errorf("among %d prefixes it still draws %d a second: %s", prefixes, status.DrawsPerSecond, o.describe())
		}
	}
}

// Each lost prefix takes up to 16 challenges, and a large memory keeps the lost for minutes.
func TestChallengesToLostCrowdsHoldBackNoDrawThatIsNeeded(t *testing.T) {
	t.Parallel()
	stops := allowMisses(t, 2)
	for seed := range uint64(20) {
		o := newOutage(t, 12_000, seed)
		o.crowd()
		o.settle(Config{})
		for o.lose(25); o.serving() && !o.victim.status().Pressed; {
			o.step()
		}
		if !stops.wantServed(o, 30*time.Second) {
			continue
		}
		// The 48 independent samples a second that 75% call for take 60 draws.
		if seats := o.victim.status().Verified; seats < 55*21 {
			t.Errorf("siege %d: its view has %d prefixes", seed, seats)
		}
	}
}

// A fast user on few seats would outweigh all the fresh samples of the others.
func TestMarginHoldsHoweverTheSamplesAreShared(t *testing.T) {
	t.Parallel()
	stops, late := allowMisses(t, 2), allowMisses(t, 2)
	// Each user takes so many rounds in every 8 steps. The first states no user.
	for _, c := range []struct {
		paces []int
		loss  float64
		span  time.Duration
	}{
		{[]int{8}, 24.7, 6 * time.Minute},
		{[]int{0, 40}, 24.7, 6 * time.Minute},
		{[]int{8, 8, 8, 8, 8, 8, 8}, 24.7, 6 * time.Minute},
		// The slow ones say so, and are refused.
		{[]int{0, 8, 1, 1, 1, 1, 1}, 24.7, 6 * time.Minute},
		{[]int{2, 4, 4, 8}, 24, 6 * time.Minute},
		// These need more draws than the cap.
		{[]int{0, 80, 8, 8, 8}, 24.7, 6 * time.Minute},
		{[]int{0, 80, 8, 8, 8}, 24.7, 10 * time.Minute},
	} {
		onSeeds(t, fmt.Sprint(c.paces, c.loss), 3, func(t *testing.T, seed uint64) {
			o, users := newOutage(t, 3000, seed), []*Client{nil}
			for range c.paces {
				users = append(users, new(Client))
			}
			var slowServed Instant
			o.ask = func() {
				for i, pace := range c.paces {
					for range (len(o.steps)+1)*pace/8 - len(o.steps)*pace/8 {
						if pace >= 8 {
							o.round(users[i])
						} else if _, err := o.victim.Sample(o.now, Request{Count: 20, Pace: 10 * pace, Client: users[i]}, nil); err == nil && o.blocked > 0 {
							slowServed = o.now
						}
					}
				}
			}
			o.settle(Config{})
			o.lose(c.loss)
			lost := o.now
			stops.wantServed(o, c.span)
			if since := slowServed - lost; !late.want(since <= time.Minute, "%s: a slow user is served %v into the loss", t.Name(), since) && since > 90*time.Second {
				t.Errorf("a slow user is served %v into the loss", since)
			}
		})
	}
}

// Only the usual user's samples are judged here.
func TestUsualUserKeepsItsOwnMarginBesideOthers(t *testing.T) {
	t.Parallel()
	stops := allowMisses(t, 1)
	for _, paces := range [][]int{{1}, {5}, {1, 5, 10}} {
		onSeeds(t, fmt.Sprint(paces), 3, func(t *testing.T, seed uint64) {
			o, others := newOutage(t, 3000, seed), make([]Client, len(paces))
			o.ask = func() {
				for i, rounds := range paces {
					for range rounds {
						_, _ = o.victim.Sample(o.now, Request{Count: 20, Client: &others[i]}, nil)
					}
				}
				o.round(&o.victim.client)
			}
			o.settle(Config{})
			o.lose(24.7)
			stops.wantServed(o, 6*time.Minute)
		})
	}
}

func TestNodeServesOnlyAsDeepAsItsSamplesAllow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		limit         func(*outage)
		config        Config
		bears, halted float64
	}{
		"one round a second":  {limit: func(o *outage) { o.askAt(20) }, bears: 14, halted: 20},
		"two rounds a second": {limit: func(o *outage) { o.askAt(40) }, bears: 21, halted: 27},
		"a thin link":         {limit: func(o *outage) { o.police(50) }, bears: 16, halted: 25},
		"a higher min-reach":  {limit: func(*outage) {}, config: Config{MinReach: 0.85}, bears: 10, halted: 22},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOutage(t, 3000, 1)
			o.settle(c.config)
			c.limit(o)
			if o.lose(c.bears); c.bears > 20 {
				// The next test has the first seconds under the floor.
				o.awaitPressed(10 * time.Minute)
				o.during(90 * time.Second)
			}
			o.during(5*time.Minute).wantServed(t, 100, 100)
			o.lose(c.halted)
			o.during(90 * time.Second)
			o.during(5*time.Minute).wantServed(t, 0, 0)
		})
	}
}

func TestNodeThatIsPressedLateRefusesAtFirstAPaceThatItCanServe(t *testing.T) {
	t.Parallel()
	var refused float64
	for seed := uint64(0); seed < 30 && refused == 0; seed++ {
		o := newOutage(t, 3000, seed)
		o.settle(Config{})
		o.askAt(38)
		o.lose(21)
		o.awaitPressed(10 * time.Minute)
		if got := o.during(90 * time.Second); o.during(time.Minute).isFilled(1) {
			refused = (got.asked - got.all) / 38
		}
	}
	knownbug.Shows(t, "pace-overshoots", refused > 0, "it refuses for %.0f s", refused)
}

func TestTwoRoundsASecondAreServedInALossOf21Percent(t *testing.T) {
	t.Parallel()
	refused := allowMisses(t, 1)
	for seed := range uint64(16) {
		o := newOutage(t, 2000, *sweepSeed+seed)
		o.settle(Config{})
		o.askAt(40)
		o.lose(21)
		refused.want(o.during(5*time.Minute).isFilled(1), "siege %d", o.salt)
		if pace := o.victim.gate.Pace(); !o.serving() || pace > 40 {
			t.Errorf("siege %d: it requires a pace of %.0f: %s", o.salt, pace, o.describe())
		}
		o.wantMargin()
	}
}

// A proof rules out only a network that lacks a sixteenth, and a node's usual size can be a few percent short.
func TestMostNodesRefuseThreePointsUnderAHigherMinReach(t *testing.T) {
	t.Parallel()
	served := allowMisses(t, 5)
	for seed := range uint64(16) {
		o := newOutage(t, 3000, *sweepSeed+seed)
		o.settle(Config{MinReach: 0.85})
		o.lose(10)
		o.during(5*time.Minute).wantServed(t, 100, 100)
		o.lose(18)
		o.during(90 * time.Second)
		got := o.during(5 * time.Minute)
		served.want(got.all <= 0.05*got.asked, "siege %d: %.1f%% of the requests were served", o.salt, 100*got.all/got.asked)
		o.wantMargin()
	}
}

// The network has grown by a fifteenth, and the publishers have just confirmed the old floor again.
func TestOutgrownFloorIsLeftOnlyForTheSameShareOfTheRealNetwork(t *testing.T) {
	t.Parallel()
	for _, depth := range []float64{20, 22, 24} {
		o := newOutage(t, 3000, 1)
		o.settle(Config{MinPrefixes: 2250})
		o.victim.SetFloors(o.now, Floors{All: 2250, Confirmed: today})
		o.lose(32)
		o.during(time.Minute)
		o.during(5*time.Minute).wantServed(t, 0, 0)
		o.lose(0)
		o.during(time.Minute)
		o.lose(depth)
		o.during(6*time.Minute).wantServed(t, 100, 100)
		o.wantMargin()
	}
}

// Programs wait until their node serves before they ask.
func TestNewcomerInALossServesWithinAMinuteWhetherOrNotItIsAsked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		o := newOutage(t, 3000, seed)
		ask := o.ask
		o.prefixes = 2280
		if seed%2 == 0 {
			o.ask = func() {}
		}
		o.join(Config{})
		o.passUntil(true, time.Minute)
		if o.during(time.Minute); o.victim.status().DrawsPerSecond > 100 {
			t.Errorf("it draws %d a second", o.victim.status().DrawsPerSecond)
		}
		o.ask, o.steps = ask, nil
		o.during(6*time.Minute).wantServed(t, 100, 100)
		o.wantMargin()
	}
}

func TestIdleNodeDrawsOnlyWhatItsReachCallsFor(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 3000, *sweepSeed)
	o.ask = func() {}
	o.settle(Config{})
	for _, c := range []struct{ loss, draws int }{{10, DefaultDraws}, {17, 40}, {24, 96}, {0, DefaultDraws}} {
		o.lose(float64(c.loss))
		if o.during(6 * time.Minute); o.victim.status().DrawsPerSecond > c.draws {
			t.Errorf("at %d%% lost it draws %d a second for nobody", c.loss, o.victim.status().DrawsPerSecond)
		}
	}
}

// Each start renews the answers that a node may lack. The cut comes as the gate opens, and is healed as it closes.
func TestCutsAtEveryStartUnderTheFloorGainAttackersLittle(t *testing.T) {
	t.Parallel()
	for _, depth := range []float64{28, 38, 45, 90} {
		o := newOutage(t, 2000, *sweepSeed)
		o.lose(24)
		o.join(Config{})
		var sum odds
		for range 10 * time.Minute / Step {
			if o.lose(24); o.victim.gate.Open() {
				o.lose(depth)
			}
			sum = sum.plus(o.during(Step), 1)
		}
		// They would have 13.16% without the cuts.
		if sum.all == 0 || sum.due > 0.1361*sum.all {
			t.Errorf("in cuts of %v%% they are due %.2f%% of %.0f samples", depth, 100*sum.due/sum.all, sum.all)
		}
	}
}

// loseLink presses the victim by a loss, and then takes its link away until it refuses.
func (o *outage) loseLink(percent float64) {
	o.lose(percent)
	o.during(40 * time.Second)
	o.passes = func() bool { return false }
	o.passUntil(false, notice)
	o.passes = nil
}

// silence presses the victim by a loss, and then has attackers answer nothing until it refuses.
func (o *outage) silence(percent float64) {
	o.lose(percent)
	o.during(40 * time.Second)
	for o.silent = true; o.serving(); {
		o.during(Step)
	}
	o.silent = false
}

// Among 12,000 prefixes about one node in 30 is unlucky with its answers.
func TestServiceReturnsSoonOnce76PercentAreBack(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 2)
	for prefixes, limit := range map[int]time.Duration{300: 30 * time.Second, 2000: 30 * time.Second, 12_000: 45 * time.Second} {
		onSeeds(t, fmt.Sprint(prefixes), 6, func(t *testing.T, seed uint64) {
			o := newOutage(t, prefixes, seed)
			o.crowd()
			o.settle(Config{})
			o.lose(50)
			o.during(time.Minute)
			o.lose(24)
			took := o.passUntil(true, 2*limit)
			late.want(took <= limit, "%s takes %v", t.Name(), took)
		})
	}
}

// The depths are where a node draws most, where it sounds most, and a halt.
func TestNodeKeepsToItsPacketsAtAnyDepth(t *testing.T) {
	t.Parallel()
	for prefixes, most := range map[int]float64{700: 100, 2000: 100, 12_000: 200} {
		for _, depth := range []float64{24, 26.5, 29, 50} {
			t.Run(fmt.Sprint(prefixes, " ", depth), func(t *testing.T) {
				t.Parallel()
				// Just under its line a node is pressed for a part of the time, which luck decides.
				nodes, isLoud := 1, prefixes <= 2000 && depth < 27
				if isLoud {
					nodes = 4
				}
				var sent, served float64
				for seed := range uint64(nodes) {
					o := newOutage(t, prefixes, *sweepSeed+seed)
					o.crowd()
					o.settle(Config{})
					o.lose(depth)
					o.during(time.Minute)
					o.packets = 0
					got := o.during(5 * time.Minute)
					sent, served = sent+o.packets/300/float64(nodes), served+got.all/got.asked/float64(nodes)
				}
				switch {
				case isLoud && sent <= most+42*served:
					knownbug.Shows(t, "loud-in-a-loss", sent > most, "it sends %.0f packets a second", sent)
				case sent > most:
					t.Errorf("it sends %.0f packets a second", sent)
				}
			})
		}
	}
}

// A minute of the usual haste is too little for a proof there.
func TestStartAtTheFloorAmongAsManyDeadTakesUnderAMinute(t *testing.T) {
	t.Parallel()
	for _, depth := range []int{19, 21} {
		onSeeds(t, fmt.Sprint(depth), 4, func(t *testing.T, seed uint64) {
			s := newSiege(t, 7000, seed)
			s.blocked = s.prefixes * depth / 100
			saved := s.decayedDisk(1)
			for i := range s.prefixes * 2 / 3 {
				saved.Hosts = append(saved.Hosts, public(s.prefixes+i))
			}
			s.join(Config{Saved: saved})
			s.passUntil(true, time.Minute)
		})
	}
}

// Neither may be taken for a full router. A proof can be unlucky with its answers.
func TestNodeInALossServesWithinAMinuteOfAShortFault(t *testing.T) {
	t.Parallel()
	late := allowMisses(t, 1)
	for name, fault := range map[string]func(*outage, float64){"its link": (*outage).loseLink, "silent attackers": (*outage).silence} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(12) {
				o := newOutage(t, 12_000, seed+*sweepSeed)
				o.settle(Config{})
				fault(o, 24)
				if o.during(time.Minute); !late.want(o.serving(), "%s, siege %d: it refuses after a minute", name, o.salt) {
					o.passUntil(true, 30*time.Second)
				}
				o.during(2*time.Minute).wantServed(t, 100, 100)
				o.lose(0)
				o.during(3 * time.Minute)
				o.lose(24)
				o.during(time.Minute).wantServed(t, 100, 100)
				fault(o, 23)
				o.passUntil(true, time.Minute)
			}
		})
	}
}

// Churn always leaves some nodes that have just started.
func TestSuddenLossOfAQuarterStopsNoNodeThatHasJustStarted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		o := newOutage(t, 4000, *sweepSeed+seed)
		o.join(Config{})
		o.passUntil(true, time.Minute)
		o.during(time.Duration(seed) * time.Second)
		o.lose(25)
		o.passWhile(true, 30*time.Second)
	}
}

// Their disks still have the lost quarter, and churn would take a little more off their counts.
func TestMostNodesThatRestartInALossServeWithinAMinute(t *testing.T) {
	t.Parallel()
	late := 0
	for seed := range uint64(12) {
		o := newOutage(t, 12_000, seed+*sweepSeed)
		o.settle(Config{})
		o.prefixes = 9070
		o.restart(10*time.Second, 0)
		if o.during(time.Minute); !o.serving() {
			late++
		}
	}
	if late > 2 {
		t.Errorf("%d of 12 are late", late)
	}
}

func TestSecondLossIsBorneSoonAfterTheFirstIsAccepted(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 3000, *sweepSeed)
	o.settle(Config{})
	o.lose(40)
	o.during(time.Minute)
	o.acceptLoss(1440)
	o.passUntil(true, time.Minute)
	o.passWhile(true, 5*time.Minute)
	o.lose(40 + 0.22*60)
	o.during(time.Minute)
	o.during(time.Minute).wantServed(t, 100, 100)
	o.restartAfterLoss(1440)
	o.during(time.Minute)
	o.during(time.Minute).wantServed(t, 100, 100)
}

func TestCrowdThatHasLeftStopsAThinLinkOverItsFloorOnlyAtFirst(t *testing.T) {
	t.Parallel()
	for _, packets := range []int{70, 110} {
		var sum odds
		for seed := range uint64(4) {
			o := newOutage(t, 2250, seed)
			o.settle(Config{MinPrefixes: 1600, MinReach: floorAlone})
			o.police(packets)
			o.blocked = 250
			o.during(40 * time.Second)
			o.blocked += 340
			o.during(2 * time.Minute)
			sum = sum.plus(o.during(5*time.Minute), 1)
		}
		sum.wantServed(t, 95, 100)
	}
}
