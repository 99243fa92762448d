package core

import (
	"errors"
	"testing"
	"time"
)

// refuseRetrier runs a loss until a caller that works for a time after each round, and retries at once, gets nothing more.
func refuseRetrier(t *testing.T, seed uint64, loss float64, work time.Duration) *outage {
	t.Helper()
	o := newOutage(t, 500, *sweepSeed+seed)
	o.retrySlowly(work)
	o.settle(Config{})
	o.lose(loss)
	o.during(330 * time.Second)
	o.during(2*time.Minute).wantServed(t, 0, 0)
	return o
}

func TestRetriesNeverPassForAPace(t *testing.T) {
	t.Parallel()
	// The first takes two thirds of what it should.
	refuseRetrier(t, 0, 24.5, 2*Step).during(5*time.Minute).wantServed(t, 0, 0)
	refuseRetrier(t, 1, 24, 5*time.Second).during(10*time.Minute).wantServed(t, 0, 0)
}

func TestUnevenRetriesInATightLoopDoNotPassForAPace(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 500, *sweepSeed)
	o.retrySlowly(2 * time.Second)
	retry := o.ask
	o.ask = func() {
		for range 20 + o.random.IntN(40) {
			retry()
		}
	}
	o.settle(Config{})
	o.lose(24)
	o.during(3 * time.Minute)
	o.during(10*time.Minute).wantServed(t, 0, 0)
}

func TestRetrierKeepsOutNoUsualCallerOfItsName(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		o := refuseRetrier(t, seed, 22.5+float64(seed)/2, Step*time.Duration(4+7*seed))
		retry := o.ask
		o.ask = func() {
			retry()
			o.round(&o.victim.client)
		}
		o.during(20 * time.Second)
		o.during(2*time.Minute).wantServed(t, 100, 100)
	}
}

func TestRetrierIsServedAtThePaceThatItIsTold(t *testing.T) {
	t.Parallel()
	o := refuseRetrier(t, 0, 24, 3*time.Second)
	pace, due := 80, 0.0
	o.ask = func() {
		for due += float64(pace) * Step.Seconds(); due > 0; due -= 20 {
			_, err := o.victim.Sample(o.now, Request{Count: 20, Client: &o.victim.client}, nil)
			if refusal, refused := errors.AsType[*Refusal](err); refused {
				pace = refusal.Pace
			}
		}
	}
	o.during(time.Minute)
	o.ask = func() { o.round(&o.victim.client) }
	o.during(5*time.Minute).wantServed(t, 100, 100)
}

func TestRetrierIsServedOnceTheLossIsShallowEnoughForItsPace(t *testing.T) {
	t.Parallel()
	o := refuseRetrier(t, 0, 25, 2*Step)
	o.lose(19.5)
	o.during(2 * time.Minute)
	if o.during(2*time.Minute).wantServed(t, 100, 100); !o.victim.status().Pressed {
		t.Error("the node is no longer pressed")
	}
}

// readAhead has a stream deal so many rounds at each step. Its reader uses a part of them, and reports the others when they are due.
func (o *outage) readAhead(rounds int, ahead time.Duration, used func() int) {
	missed := map[Instant]int{}
	o.ask = func() {
		if missed[o.now] > 0 {
			o.victim.Discount(&o.victim.client, 20*missed[o.now])
		}
		for range rounds {
			o.round(&o.victim.client)
		}
		if o.steps[len(o.steps)-1].all > 0 {
			missed[o.now+ahead+Step] = rounds - used()
		}
	}
}

func TestSlowReaderOfAStreamThatRunsAheadSoonGetsNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		o := newOutage(t, 500, *sweepSeed+seed)
		work := Step * time.Duration(3+o.random.IntN(12))
		o.readAhead(1+4*int(seed%2), time.Second*time.Duration(1+seed%3), func() int { return oneIf(o.now%work == 0) })
		o.settle(Config{})
		o.lose(24)
		o.during(330 * time.Second)
		o.during(3*time.Minute).wantServed(t, 0, 0)
	}
}

func TestFastReaderThatIsHeldUpNowAndThenIsServed(t *testing.T) {
	t.Parallel()
	for _, rounds := range []int{5, 12} {
		o := newOutage(t, 500, *sweepSeed)
		o.readAhead(rounds, time.Second, func() int { return rounds * oneIf(o.now%(3*time.Second) >= 2*time.Second) })
		o.settle(Config{})
		o.lose(24)
		o.during(2*time.Minute).wantServed(t, 100, 100)
	}
}

func TestBunchesThatTakeTimeAreAdmittedOnceAndForAll(t *testing.T) {
	t.Parallel()
	o, users := newOutage(t, 500, *sweepSeed), make([]Client, 32)
	o.settle(Config{})
	o.lose(23)
	o.during(time.Minute)
	// Each takes 32 rounds in 2 of every 8 seconds, and begins at another point of that.
	served := map[int]bool{}
	o.ask = func() {
		for i := range users {
			for range 4 * oneIf((len(o.steps)+i)%32 < 8) {
				if _, err := o.victim.Sample(o.now, Request{Count: 20, Client: &users[i]}, nil); err == nil {
					served[i] = true
				} else if served[i] {
					t.Fatalf("user %d is refused again: %v", i, err)
				}
			}
		}
	}
	if o.during(40 * time.Second); len(served) < len(users) {
		t.Errorf("only %d are served", len(served))
	}
	o.during(2 * time.Minute)
}

func TestStreamThatReplacesAnotherIsNotOnTrialAgain(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{3 * time.Second, 10 * time.Second, 45 * time.Second} {
		o, user := newOutage(t, 500, *sweepSeed), new(Client)
		o.settle(Config{})
		o.lose(23)
		o.during(time.Minute)
		o.ask = func() {
			if earlier := user; o.now%every == 0 {
				user = new(Client)
				user.CarryOn(o.now, earlier)
			}
			o.round(user)
		}
		o.during(5 * time.Second)
		o.during(2*time.Minute).wantServed(t, 100, 100)
	}
}

func TestReaderThatWasSlowForAMinuteAndAHalfIsBackWithinAMinute(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		o := newOutage(t, 500, *sweepSeed+seed)
		usual := o.ask
		o.settle(Config{})
		o.lose(23)
		o.during(time.Minute)
		o.retrySlowly(Step * time.Duration(3+2*seed))
		o.during(90 * time.Second)
		o.ask = usual
		o.during(time.Minute)
		o.during(time.Minute).wantServed(t, 100, 100)
	}
}

// hangOnEachRound has a reader work for 10 s on a round. Its stream runs on for 5 of those, and reports each round as missed a second later.
func (o *outage) hangOnEachRound(user *Client) {
	var began Instant
	o.ask = func() {
		busy := o.now - began
		if busy > 5*time.Second && busy < 10*time.Second {
			return
		}
		o.victim.Discount(user, 20*oneIf(busy > time.Second && busy <= 5*time.Second))
		if o.round(user); busy >= 10*time.Second && o.steps[len(o.steps)-1].all > 0 {
			began = o.now
		}
	}
}

func TestReaderThatHangsOnEachRoundSoonGetsNothing(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 500, *sweepSeed)
	o.settle(Config{})
	o.lose(23)
	o.during(time.Minute)
	o.hangOnEachRound(new(Client))
	o.during(4 * time.Minute)
	o.during(3*time.Minute).wantServed(t, 0, 0)
}

func TestFirstWindowIsNotForAReaderThatMissesNearlyAll(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 500, *sweepSeed)
	o.readAhead(3, 3*time.Second, func() int { return oneIf(o.now%(10*time.Second) == 0) })
	o.lose(23)
	o.join(Config{})
	o.passUntil(true, time.Minute)
	o.during(4 * time.Minute)
	o.during(2*time.Minute).wantServed(t, 0, 0)
}

func TestMissesCountThoughTheyFollowAnotherReport(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 500, *sweepSeed)
	o.ask = func() {
		if o.round(&o.victim.client); o.now%(3*time.Second) == 0 && o.steps[len(o.steps)-1].all > 0 {
			o.victim.Discount(&o.victim.client, 20)
			o.victim.Discount(&o.victim.client, 10*20)
		}
	}
	o.settle(Config{})
	o.lose(24)
	o.during(4 * time.Minute)
	o.during(2*time.Minute).wantServed(t, 0, 0)
}
