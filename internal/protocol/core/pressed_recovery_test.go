package core

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// pressedWithUsualCaller returns a node that has served such a caller through the first 90 s of a loss.
func pressedWithUsualCaller(t *testing.T, seed uint64) *outage {
	t.Helper()
	o := newOutage(t, 500, *sweepSeed+seed)
	o.settle(Config{})
	o.lose(23)
	o.during(90*time.Second).wantServed(t, 100, 100)
	return o
}

// recoverPace has the caller ask at the usual pace again, and returns what it gets in the second minute.
func (o *outage) recoverPace() odds {
	o.ask = func() {
		o.victim.SetLate(0)
		o.round(&o.victim.client)
	}
	o.during(time.Minute)
	return o.during(time.Minute)
}

// runLate has each of the node's steps begin so late, until the caller changes.
func (o *outage) runLate(late func() time.Duration) {
	ask := o.ask
	o.ask = func() {
		o.victim.SetLate(late())
		ask()
	}
}

func TestCallerThatABusyHostSlowedIsBackWithinAMinuteHoweverLongAndOften(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		o := pressedWithUsualCaller(t, seed)
		for range 4 {
			o.retrySlowly(Step * time.Duration(3+o.random.IntN(6)))
			o.runLate(func() time.Duration { return time.Duration(o.random.IntN(60<<seed)) * time.Millisecond })
			o.during(time.Duration(140+o.random.IntN(600)) * time.Second)
			o.recoverPace().wantServed(t, 100, 100)
		}
	}
}

func TestLatenessThatDoesNotEndExcusesNoRetrier(t *testing.T) {
	t.Parallel()
	for name, isLate := range map[string]func(o *outage) bool{
		"always":           func(*outage) bool { return true },
		"now and then":     func(o *outage) bool { return o.now%(7*time.Second) == 0 },
		"only once served": func(o *outage) bool { return o.servedWithin(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := pressedWithUsualCaller(t, 0)
			o.retrySlowly(time.Second)
			o.runLate(func() time.Duration { return time.Duration(90*oneIf(isLate(o))) * time.Millisecond })
			o.during(8 * time.Minute)
			o.during(5*time.Minute).wantServed(t, 0, 0)
		})
	}
}

func (o *outage) servedWithin(span time.Duration) bool {
	return slices.ContainsFunc(o.steps[len(o.steps)-int(span/Step):], func(got odds) bool { return got.all > 0 })
}

func TestUsualReaderThatWasSlowForUpToFiveMinutesIsBackWithinAMinute(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		o := pressedWithUsualCaller(t, seed)
		for range 3 {
			if o.retrySlowly(Step * time.Duration(3+o.random.IntN(20))); seed == 0 {
				o.hangOnEachRound(&o.victim.client)
			}
			o.during(time.Duration(120+o.random.IntN(180)) * time.Second)
			o.recoverPace().wantServed(t, 100, 100)
		}
	}
}

// The reader takes three rounds a second, which is under the usual pace and enough for this loss.
func TestSlowSpellsWithASettledStayBetweenThemDoNotAddUp(t *testing.T) {
	t.Parallel()
	o := pressedWithUsualCaller(t, 0)
	for range 5 {
		o.retrySlowly(time.Second)
		o.during(time.Minute)
		o.ask = func() {
			if o.now%time.Second != 0 {
				o.round(&o.victim.client)
			}
		}
		o.during(time.Minute)
		o.during(time.Minute).wantServed(t, 100, 100)
	}
}

func TestReaderThatWasSlowForLongStaysRefusedOnceItHasRecovered(t *testing.T) {
	t.Parallel()
	o := pressedWithUsualCaller(t, 0)
	o.retrySlowly(time.Second)
	o.during(8 * time.Minute)
	knownbug.Shows(t, "retrying-slow-caller-unfair", o.recoverPace().all == 0, "it gets nothing in the second minute")
}

func TestReaderThatHangsGetsShortSpellsUnderTheFloor(t *testing.T) {
	t.Parallel()
	o := pressedWithUsualCaller(t, 0)
	o.hangOnEachRound(&o.victim.client)
	o.during(time.Minute)
	got := o.during(5 * time.Minute)
	knownbug.Shows(t, "retrying-slow-caller-unfair", got.all > 0 && got.margin() < leastMargin, "the %.0f samples that it is dealt have a margin of %.1f", got.all, got.margin())
}

func TestReaderWithLittleTimeBetweenTwoSlowSpellsStaysRefused(t *testing.T) {
	t.Parallel()
	barred := 0
	for seed := range uint64(6) {
		o := pressedWithUsualCaller(t, seed)
		o.retrySlowly(time.Second)
		o.during(time.Duration(100+o.random.IntN(80)) * time.Second)
		o.ask = func() { o.round(&o.victim.client) }
		o.during(time.Duration(30+o.random.IntN(30)) * time.Second)
		o.retrySlowly(time.Second)
		o.during(250 * time.Second)
		barred += oneIf(o.recoverPace().all == 0)
	}
	knownbug.Shows(t, "second-slow-spell-bars-reader", barred > 0, "%d of 6 get nothing in the second minute", barred)
}
