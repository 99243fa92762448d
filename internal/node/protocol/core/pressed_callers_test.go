package core

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// take asks for rounds whose samples are not judged.
func (o *outage) take(user *Client, rounds, count int) {
	for range rounds {
		_, _ = o.victim.Sample(o.now, Request{Count: count, Client: user}, nil)
	}
}

func TestNoCallerCostsAUsualOneItsRoundsOrItsMargin(t *testing.T) {
	t.Parallel()
	stops := allowMisses(t, 1)
	for name, act := range map[string]func(o *outage, others []Client){
		"reports of missed rounds": func(o *outage, others []Client) {
			if o.take(&others[0], 1, 20); o.now%time.Minute == 0 {
				o.victim.Discount(&others[0], 120*20)
			}
		},
		"eight greedy users": func(o *outage, others []Client) {
			o.take(&others[len(o.steps)%8], 1, 800)
		},
		"twelve usual users": func(o *outage, others []Client) {
			for i := range others {
				o.take(&others[i], 1, 20)
			}
		},
		"five slow users": func(o *outage, others []Client) {
			o.take(&others[len(o.steps)%8], oneIf(len(o.steps)%8 < 5), 20)
		},
		"bursts": func(o *outage, others []Client) {
			if o.now%(45*time.Second) == 0 {
				o.take(&others[0], 3000, 20)
			}
		},
		"a new name for every three rounds": func(o *outage, _ []Client) { o.take(new(Client), 3, 20) },
		"nameless calls":                    func(o *outage, _ []Client) { o.take(nil, 6, 20) },
	} {
		onSeeds(t, name, 2, func(t *testing.T, seed uint64) {
			o, others := newOutage(t, 3000, seed), make([]Client, 12)
			o.ask = func() {
				act(o, others)
				o.round(&o.victim.client)
			}
			o.settle(Config{})
			o.lose(24)
			stops.wantServed(o, 6*time.Minute)
		})
	}
}

// askAt has the caller take so many samples a second, and say so.
func (o *outage) askAt(pace int) {
	o.pace = pace
	o.ask = func() {
		for range (len(o.steps)+1)*pace/80 - len(o.steps)*pace/80 {
			o.round(&o.victim.client)
		}
	}
}

// The node starts in the loss. Each caller is alone, or beside one of four rounds a second.
func TestSlowCallerGetsNothingUnderTheFloorAndIsToldWhy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		pace   int
		rounds func(o *outage) int
	}{
		"one round a second":  {20, func(o *outage) int { return oneIf(o.now%time.Second == 0) }},
		"two rounds a second": {40, func(o *outage) int { return oneIf(o.now%(2*Step) == 0) }},
		"waits until ready":   {20, func(o *outage) int { return oneIf(o.now%time.Second == 0 && o.serving()) }},
		"retries at once":     {20, func(o *outage) int { return 20 + o.random.IntN(40) }},
	} {
		for others := range 2 {
			t.Run(fmt.Sprint(name, others), func(t *testing.T) {
				t.Parallel()
				o, other := newOutage(t, 3000, *sweepSeed), new(Client)
				o.ask = func() {
					o.take(other, others, 20)
					for range c.rounds(o) {
						o.round(&o.victim.client)
					}
				}
				o.prefixes, o.pace = 2280, c.pace
				o.join(Config{})
				o.during(time.Minute).wantServed(t, 0, 0)
				for range 8 {
					if o.during(45*time.Second).wantServed(t, 0, 0); !o.serving() {
						t.Fatal("the node has stopped")
					}
				}
				request := Request{Count: 20, Pace: c.pace, Client: &o.victim.client}
				_, err := o.victim.Sample(o.now, request, nil)
				if refusal, _ := errors.AsType[*Refusal](err); !errors.Is(err, ErrCutOff) || refusal.Pace <= c.pace || refusal.Pace > 80 {
					t.Errorf("it is told %v", err)
				}
				request.AllowPartial = true
				if round, err := o.victim.Sample(o.now, request, nil); !round.Partial {
					t.Errorf("it gets no partial round: %v", err)
				}
			})
		}
	}
}

// One user asks in fits and starts, reports misses, and states another pace each time.
func TestOnlyThePaceThatARequestStatesDecidesWhetherItIsServed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		o := newOutage(t, 500, *sweepSeed+seed)
		o.ask = func() {}
		o.settle(Config{})
		o.lose(24)
		o.during(time.Minute)
		for range 60 {
			o.during(Step * time.Duration(o.random.IntN(1<<o.random.IntN(9))))
			for range 1 << o.random.IntN(7) {
				pace := []int{0, 1, 20, 25, 40, 80, 400}[o.random.IntN(7)]
				o.victim.Discount(&o.victim.client, 20*o.random.IntN(3))
				_, err := o.victim.Sample(o.now, Request{Count: 20, Pace: pace, Client: &o.victim.client}, nil)
				if (err == nil) != (pace == 0 || pace >= 80) {
					t.Fatalf("seed %d, at a pace of %d: %v", seed, pace, err)
				}
			}
		}
	}
}

// The depths are those at which the node's need is near each pace. Short spells would leave a window few samples.
func TestStatedPaceHasItsMarginAndIsNotServedInShortSpells(t *testing.T) {
	t.Parallel()
	spells, runs := 0, 0
	for pace, depths := range map[int][]float64{20: {10, 16, 17, 18, 19, 20, 21}, 25: {19, 20}, 30: {20, 21, 21.5}, 40: {21, 22, 23}, 60: {23, 24, 25}} {
		for _, depth := range depths {
			o := newOutage(t, 3000, *sweepSeed+uint64(10*depth))
			o.askAt(pace)
			o.settle(Config{})
			o.lose(depth)
			o.during(time.Minute)
			served := true
			for range 10 * time.Minute / time.Second {
				was := served
				served = o.during(time.Second).all > 0
				spells += oneIf(served && !was)
			}
			runs++
			if percent, margin := o.worstWindows(0.95); percent > 15 || margin < leastMargin {
				t.Errorf("at %d a second and %v%% lost, a full window is %.1f%% hostile, and the least margin is %.2f", pace, depth, percent, margin)
			}
		}
	}
	if t.Logf("%d new spells in %d losses", spells, runs); spells > runs/2 {
		t.Fail()
	}
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func TestUsualPaceWillDoInBunches(t *testing.T) {
	t.Parallel()
	o, users := newOutage(t, 1000, *sweepSeed), make([]Client, 40)
	o.ask = func() {
		for i := range users {
			for range (i + 1) * oneIf(len(o.steps)%(i+1) == 0 && i%4 == 3) {
				o.round(&users[i])
			}
		}
	}
	o.settle(Config{})
	o.lose(25)
	o.during(time.Minute).wantServed(t, 100, 100)
	users = make([]Client, len(users))
	o.during(6*time.Minute).wantServed(t, 100, 100)
}

func TestUsualPaceWillDoInANetworkThatIsSmallerThanARound(t *testing.T) {
	t.Parallel()
	for prefixes := 17; prefixes <= 26; prefixes++ {
		o := newOutage(t, prefixes, *sweepSeed)
		o.settle(Config{})
		o.blocked = prefixes - o.floor + 1
		if o.during(time.Minute); !o.victim.status().Pressed {
			t.Fatalf("it is not pressed: %s", o.describe())
		}
		user := new(Client)
		o.ask, o.pace = func() { o.round(user) }, 80
		o.during(3*time.Minute).wantServed(t, 100, 100)
	}
}

func TestUsualPaceWillDoInRoundsThatAreLargerThanTheNetwork(t *testing.T) {
	t.Parallel()
	for prefixes, count := range map[int]int{25: 40, 30: 50, 50: 100, 200: 1000} {
		o, user := newOutage(t, prefixes, *sweepSeed), new(Client)
		o.ask = func() {}
		o.settle(Config{})
		o.lose(24)
		o.during(time.Minute)
		var got share
		for range 24_000 / count {
			o.during(time.Duration(count) * time.Second / 80)
			round, err := o.victim.Sample(o.now, Request{Count: count, Pace: 80, Client: user}, nil)
			if got.add(round.Peers, o.isHostile); err != nil {
				t.Fatalf("among %d: %v", prefixes, err)
			}
		}
		got.wantAtMost(t, 100*float64(o.hostile)/float64(o.live())+0.5)
	}
}

func TestOneNamelessBurstCostsANamelessUsualCallerOnlySeconds(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 3, func(t *testing.T, seed uint64) {
		o := newOutage(t, 3000, seed)
		o.ask = func() { o.round(nil) }
		o.settle(Config{})
		o.lose(24)
		o.during(2 * time.Minute)
		o.take(nil, 5, 1000)
		o.during(15 * time.Second)
		o.during(4*time.Minute).wantServed(t, 99, 100)
	})
}

// Its first seconds look like a burst's.
func TestFastCallerThatBeginsInALossAndStatesNoPaceIsServedOnceItHasAskedEvenly(t *testing.T) {
	t.Parallel()
	for _, depth := range []float64{18, 24} {
		o, user := newOutage(t, 3000, *sweepSeed), new(Client)
		o.settle(Config{})
		o.lose(depth)
		o.during(2 * time.Minute)
		o.ask = func() {
			for range 5 {
				o.round(user)
			}
		}
		o.during(16 * time.Second)
		o.during(4*time.Minute).wantServed(t, 100, 100)
	}
}

// The tries of a proof are picked for their luck, so they seem to call for fewer samples than they do.
func TestNoSlowCallerIsServedOnTheLuckOfAProof(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		o := newOutage(t, 3000, *sweepSeed+seed)
		o.askAt(40)
		o.prefixes = 2265
		o.join(Config{})
		for range time.Minute / Step {
			if o.during(Step).all > 0 && o.victim.gate.Pressed() {
				t.Fatalf("siege %d: it requires a pace of %.0f, where 55 are needed", o.salt, o.victim.gate.Pace())
			}
		}
	}
}
