package clocks

import (
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/test/harness"
)

// shortPeriod is that of a host which keeps setting its date.
const shortPeriod = 4 * time.Second

// Through every interface, the short period holds only on an idle machine: see journal/making-up.md.
var realPeriod = flag.Duration("step-period", 32*time.Second, "the time between steps of the date, in real time")

// anySpan is from 0.6 s to a year. Half of them are under 10 s.
func anySpan(random *rand.Rand) time.Duration {
	least := 600 * time.Millisecond << random.IntN([]int{4, 26}[random.IntN(2)])
	return between(random, least, 2*least)
}

func eitherWay(random *rand.Rand) time.Duration {
	if random.IntN(2) == 0 {
		return -anySpan(random)
	}
	return anySpan(random)
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

// tally counts the rounds and results that each reader has accepted.
type tally map[string]*atomic.Int64

// read starts a reader for every interface, and has the world judge all that they accept.
func (w *world) read() tally {
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	counts := tally{}
	for name, events := range w.allReaders(ctx) {
		count := new(atomic.Int64)
		counts[name] = count
		running.Go(func() {
			for e, err := range events {
				if err != nil {
					if ctx.Err() == nil {
						w.t.Errorf("%s: %v", name, err)
					}
					return
				}
				if len(e.peers) > 0 {
					w.judge(name, e)
					count.Add(1)
				}
				w.readers.pass()
			}
		})
	}
	w.t.Cleanup(func() { cancel(); running.Wait() })
	time.Sleep(2 * time.Second) // until each has had its first result
	return counts
}

// wantPace fails the test if a reader misses 5% of its rounds while faults runs.
func (counts tally) wantPace(t *testing.T, faults func()) {
	t.Helper()
	for _, count := range counts {
		count.Store(0)
	}
	began := time.Now()
	faults()
	due := int64(time.Since(began) / peersample.DefaultInterval)
	for name, count := range counts {
		if t.Logf("%s: %d of %d", name, count.Load(), due); count.Load()*100 <= due*95 {
			t.Errorf("%s has lost a twentieth or more", name)
		}
	}
}

// inEveryWay runs a property many times over for the library, in virtual time, and once through every interface.
func inEveryWay(t *testing.T, property func(w *world, random *rand.Rand)) {
	t.Parallel()
	t.Run("every interface", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it takes over a minute")
		}
		t.Parallel()
		w := newWorld(t, clock.Now)
		w.serve()
		property(w, rand.New(rand.NewPCG(*harness.PuppetSeed, 0)))
	})
	t.Run("the library", func(t *testing.T) {
		t.Parallel()
		for run := range map[bool]uint64{false: 8, true: 1}[testing.Short()] {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				property(newWorld(t, func() time.Duration { return time.Since(began) }), rand.New(rand.NewPCG(*harness.PuppetSeed, 1+run)))
			})
		}
	})
}

func (w *world) stepDates(near, far time.Duration) {
	w.t.Logf("the dates are stepped by %v and %v", near, far)
	if near < 0 {
		w.setBackAt.Store(int64(w.now()))
	}
	w.near.step(near)
	w.far.step(far)
}

func TestStepsOfTheDateCostUnderATwentiethOfTheRounds(t *testing.T) {
	inEveryWay(t, func(w *world, random *rand.Rand) {
		period := shortPeriod
		if w.socket != "" {
			period = *realPeriod
		}
		w.read().wantPace(w.t, func() {
			for i := range int(64 * time.Second / period) {
				step, before := []func(*rand.Rand) time.Duration{anySpan, eitherWay}[i%2], between(random, 0, period/2)
				time.Sleep(before)
				w.stepDates(step(random), step(random))
				time.Sleep(period - before)
			}
		})
	})
}

func TestNothingStalePassesTheCheckAndThePaceReturns(t *testing.T) {
	inEveryWay(t, func(w *world, random *rand.Rand) {
		counts, stall := w.read(), func() time.Duration { return between(random, 2*time.Second, 5*time.Second) }
		faults := []func(){
			func() { w.t.Log("the readers stall"); w.readers.hold(stall()) },
			func() { w.t.Log("a long freeze"); w.freeze(validity+anySpan(random), true) },
			func() {
				w.t.Log("a freeze that no clock shows")
				w.freeze(validity+anySpan(random), false)
				time.Sleep(2 * blindFor)
			},
		}
		if w.socket != "" { // virtual time can't pass while a lock is awaited
			faults = append(faults, func() { w.t.Log("the daemon stalls"); w.daemon.hold(stall()) })
		} else {
			// Peers' clocks can't show the first of these.
			for _, span := range []time.Duration{between(random, 600*time.Millisecond, 1500*time.Millisecond), between(random, time.Second, 8*time.Second)} {
				faults = append(faults, func() { w.t.Log("a freeze of", span); w.freeze(span, true); time.Sleep(validity) })
			}
		}
		for _, i := range random.Perm(len(faults)) {
			// Steps come before each fault, and may hide it or be taken for it.
			w.stepDates(eitherWay(random), eitherWay(random))
			time.Sleep(between(random, 2*time.Second, 3*time.Second))
			harness.WaitReady(w.t, w.node, time.Minute)
			faults[i]()
			time.Sleep(2 * time.Second)
			harness.WaitReady(w.t, w.node, time.Minute)
		}
		time.Sleep(2 * time.Second)
		counts.wantPace(w.t, func() { time.Sleep(16 * time.Second) })
	})
}
