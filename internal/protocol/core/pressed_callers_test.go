package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// take asks for rounds whose samples are not judged.
func (o *outage) take(user *Client, rounds, count int) {
	for range rounds {
		_, _ = o.victim.Sample(o.now, Request{Count: count, Client: user}, nil)
	}
}

func TestNoCallerCostsAUsualOneItsRoundsOrItsMargin(t *testing.T) {
	t.Parallel()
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
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, others := newOutage(t, 3000, *sweepSeed), make([]Client, 12)
			o.ask = func() {
				act(o, others)
				o.round(&o.victim.client)
			}
			o.settle(Config{})
			o.lose(24)
			o.during(6*time.Minute).wantServed(t, 100, 100)
			o.wantMargin()
		})
	}
}

// The node starts in the loss. Each caller is alone, or beside one of four rounds a second.
func TestSlowCallerGetsNothingUnderTheFloorAndIsToldWhy(t *testing.T) {
	t.Parallel()
	for name, rounds := range map[string]func(o *outage) int{
		"one round a second":  func(o *outage) int { return oneIf(o.now%time.Second == 0) },
		"two rounds a second": func(o *outage) int { return oneIf(o.now%(2*Step) == 0) },
		"waits until ready":   func(o *outage) int { return oneIf(o.now%time.Second == 0 && o.serving()) },
		"bursts":              func(o *outage) int { return 3000 * oneIf(o.now%(45*time.Second) == 0) },
	} {
		for others := range 2 {
			t.Run(fmt.Sprint(name, others), func(t *testing.T) {
				t.Parallel()
				o, other := newOutage(t, 3000, *sweepSeed), new(Client)
				o.ask = func() {
					o.take(other, others, 20)
					for range rounds(o) {
						o.round(&o.victim.client)
					}
				}
				o.prefixes = 2280
				o.join(Config{})
				o.during(time.Minute).wantServed(t, 0, 0)
				for range 8 {
					if o.during(45*time.Second).wantServed(t, 0, 0); !o.serving() {
						t.Fatal("the node has stopped")
					}
				}
				_, err := o.victim.Sample(o.now, Request{Count: 20, Client: &o.victim.client}, nil)
				if refusal, _ := errors.AsType[*Refusal](err); !errors.Is(err, ErrCutOff) || refusal.Pace <= 20 || refusal.Pace > 80 {
					t.Errorf("it is told %v", err)
				}
				if round, err := o.victim.Sample(o.now, Request{Count: 20, Client: &o.victim.client, AllowPartial: true}, nil); !round.Partial {
					t.Errorf("it gets no partial round: %v", err)
				}
			})
		}
	}
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func TestUsualCallerIsServedThroughItsOwnPauseAndSoonAfterALongOne(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 3000, *sweepSeed)
	o.settle(Config{})
	o.lose(24)
	o.during(time.Minute)
	pause := func(lasts time.Duration) {
		ask := o.ask
		o.ask = func() {}
		o.passWhile(true, lasts)
		o.ask = ask
	}
	pause(25 * time.Second)
	o.during(time.Minute).wantServed(t, 100, 100)
	pause(3 * time.Minute)
	o.during(5 * time.Second)
	o.during(time.Minute).wantServed(t, 100, 100)
}

func TestUsualCallerIsBackWithinAMinuteHoweverOftenItPauses(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 500, *sweepSeed)
	usual := o.ask
	o.settle(Config{})
	o.lose(24)
	for range 8 {
		o.ask = func() {}
		o.during(time.Duration(5+o.random.IntN(60)) * time.Second)
		o.ask = usual
		for back := o.now; o.during(Step).all == 0; {
			if o.now-back > time.Minute {
				t.Fatal("it is still refused")
			}
		}
		o.during(time.Duration(5+o.random.IntN(20))*time.Second).wantServed(t, 100, 100)
	}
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
	o.during(45 * time.Second)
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
		o.ask = func() { o.round(user) }
		o.during(5 * time.Second)
		o.during(3*time.Minute).wantServed(t, 100, 100)
	}
}

func TestStatedPaceWillDoInRoundsThatAreLargerThanTheNetwork(t *testing.T) {
	t.Parallel()
	const count = 50
	o, user := newOutage(t, 30, *sweepSeed), new(Client)
	o.settle(Config{})
	o.blocked = 7
	o.during(time.Minute)
	_, err := o.victim.Sample(o.now, Request{Count: count, Client: user}, nil)
	refusal, refused := errors.AsType[*Refusal](err)
	if !refused {
		t.Fatal("it is served at once")
	}
	for step := range 240 {
		o.step()
		if (step+1)*refusal.Pace/(4*count) > step*refusal.Pace/(4*count) {
			if _, err = o.victim.Sample(o.now, Request{Count: count, Client: user}, nil); err != nil && step > 40 {
				t.Fatalf("at the stated %d a second: %v", refusal.Pace, err)
			}
		}
	}
}

func TestSamplesThatAreNotUsedCostAUserOnlyWhatTheyHadPaid(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(*outage){
		"nameless requests that can't be met": func(o *outage) {
			_, _ = o.victim.Sample(o.now, Request{Count: 250, MinDistinct: 250}, nil)
			o.round(nil)
		},
		"a fast user that misses half": func(o *outage) {
			for range 5 {
				o.round(&o.victim.client)
			}
			if o.now%(30*time.Second) == 0 {
				o.victim.Discount(&o.victim.client, 300*20)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOutage(t, 300, *sweepSeed)
			o.ask = func() { ask(o) }
			o.settle(Config{})
			o.lose(23)
			o.during(3*time.Minute).wantServed(t, 100, 100)
		})
	}
}

// So does sample.py, which repeats the growing count until a call succeeds.
func TestCallerThatReportsRefusalsAsMissedIsBackWithItsNode(t *testing.T) {
	t.Parallel()
	o, missed := newOutage(t, 1000, *sweepSeed), 0
	o.ask = func() {
		o.victim.Discount(&o.victim.client, 20*missed)
		missed++
		if o.round(&o.victim.client); o.steps[len(o.steps)-1].all > 0 {
			missed = 0
		}
	}
	o.settle(Config{})
	o.loseLink()
	o.passUntil(true, time.Minute)
	o.during(time.Minute).wantServed(t, 100, 100)
}

// retrySlowly has the caller work for a time after each round, and retry a refusal at the next step.
func (o *outage) retrySlowly(work time.Duration) {
	var next Instant
	o.ask = func() {
		if o.now < next {
			return
		}
		if o.round(&o.victim.client); o.steps[len(o.steps)-1].all > 0 {
			next = o.now + work
		}
	}
}

func TestSlowCallerThatRetriesFastGetsAWholeFirstWindowAndThenNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		o := newOutage(t, 1000, *sweepSeed+seed)
		work, loss := Step*time.Duration(3+o.random.IntN(2)), 23+2*o.random.Float64()
		if o.retrySlowly(work); seed%2 == 0 {
			o.settle(Config{})
			o.lose(loss)
		} else {
			o.lose(loss)
			o.join(Config{})
			o.passUntil(true, time.Minute)
			got := o.during(295 * time.Second)
			if got.wantServed(t, 99, 100); got.hostile > 0.15*got.all {
				t.Errorf("%.0f of %.0f samples are hostile", got.hostile, got.all)
			}
		}
		o.during(3 * time.Minute)
		o.during(5*time.Minute).wantServed(t, 0, 0)
	}
}

func TestCallerThatOnlyPassesTrialsSoonGetsNothingUntilItKeepsUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		o := newOutage(t, 500, *sweepSeed+seed)
		usual, burst := o.ask, time.Duration(5+o.random.IntN(30))*time.Second
		o.ask = func() {
			if o.now%(100*time.Second) < burst {
				usual()
			}
		}
		if seed%4 < 2 {
			o.retrySlowly(Step * time.Duration(6+o.random.IntN(30)))
		}
		if seed%2 == 0 {
			o.settle(Config{})
		} else {
			o.join(Config{})
		}
		o.lose(24)
		o.during(5 * time.Minute)
		o.during(6*time.Minute).wantServed(t, 0, 0)
		o.ask = func() {}
		o.during(20 * time.Second)
		o.ask = usual
		o.during(time.Minute)
		o.during(time.Minute).wantServed(t, 100, 100)
	}
}

func TestSlowCallerThatRetriesFastHasLessMarginUnderTheFloor(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 2000, 1)
	o.retrySlowly(time.Second)
	o.lose(24)
	o.join(Config{})
	o.passUntil(true, time.Minute)
	got := o.during(5 * time.Minute)
	knownbug.Shows(t, "retrying-slow-caller-unfair", got.all > 0 && got.margin() < leastMargin, "%.0f samples have a margin of %.1f", got.all, got.margin())
}
