package clocks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/freeze"
	"github.com/tessellate/peersample/test/bubble"
	"github.com/tessellate/peersample/test/harness"
)

// shortPeriod is that of a host which keeps setting its date.
const shortPeriod = 4 * time.Second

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
	time.Sleep(2*time.Second + 100*time.Microsecond) // until each has had its first result, and so that no fault comes at a reader's instant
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
		if t.Logf("%s: %d of %d", name, count.Load(), due); count.Load()*100 <= due*95 && !strings.HasSuffix(name, unpaced) {
			t.Errorf("%s has lost a twentieth or more", name)
		}
	}
}

// wantMore fails the test unless every reader accepts something more within a time.
func (counts tally) wantMore(t *testing.T, limit time.Duration) {
	t.Helper()
	for _, count := range counts {
		count.Store(0)
	}
	for name, count := range counts {
		harness.Await(t, limit, name+" accepts more", func() bool { return count.Load() > 0 })
	}
}

// inEveryWay runs a property in virtual time: so often through every interface, and so often for the library alone.
func inEveryWay(t *testing.T, served, alone int, property func(w *world, random *rand.Rand)) {
	t.Parallel()
	for run := range served + alone {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			if testing.Short() && run > 0 {
				t.Skip("one run is enough for the race detector")
			}
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t)
				time.Sleep(validity) // until the launch is over, and seats have every age
				if w.run = run; run < served {
					w.serve()
				}
				property(w, rand.New(rand.NewPCG(*harness.PuppetSeed, uint64(run))))
			})
		})
	}
}

func (w *world) stepDates(near, far time.Duration) {
	w.t.Logf("the dates are stepped by %v and %v", near, far)
	if min(near, far) < 0 {
		w.setBackAt.Store(int64(clock.Now()))
	}
	w.near.step(near)
	w.far.step(far)
}

func TestStepsOfTheDateCostUnderATwentiethOfTheRounds(t *testing.T) {
	inEveryWay(t, 2, 7, func(w *world, random *rand.Rand) {
		// Each long step costs a caller of Sample a call or two, and one more if its own date is stepped too.
		period := shortPeriod
		if w.socket != "" {
			period *= 2
		}
		counts := w.read()
		time.Sleep(20 * time.Second) // until the draws have followed the demand
		counts.wantPace(w.t, func() {
			for i := range int(64 * time.Second / period) {
				step, before := []func(*rand.Rand) time.Duration{anySpan, eitherWay}[i%2], between(random, 0, period/2)
				time.Sleep(before)
				w.stepDates(step(random), step(random))
				time.Sleep(period - before)
			}
		})
	})
}

// suffer has the faults come in a random order. Steps come before each, and may hide it or be taken for it.
func (w *world) suffer(random *rand.Rand, faults ...func()) {
	for _, i := range random.Perm(len(faults)) {
		w.stepDates(eitherWay(random), eitherWay(random))
		time.Sleep(between(random, 2*time.Second, 3*time.Second))
		harness.WaitReady(w.t, w.node, time.Minute)
		w.t.Log("fault", i)
		faults[i]()
		time.Sleep(2 * time.Second)
		harness.WaitReady(w.t, w.node, time.Minute)
	}
}

func anyStall(random *rand.Rand) time.Duration { return between(random, 2*time.Second, 5*time.Second) }

// usualFaults returns those that virtual time can have.
func (w *world) usualFaults(random *rand.Rand) []func() {
	frozen := func(span time.Duration, setsDates bool) func() {
		return func() { w.freeze(span, setsDates); time.Sleep(validity) }
	}
	return []func(){
		func() { w.readers.hold(anyStall(random)) },
		func() { w.pause(anyStall(random)) },
		func() { w.freeze(validity+anySpan(random), true) },
		func() { w.freeze(validity+anySpan(random), false); time.Sleep(2*blindFor + 4*w.network.Delay) },
		// Peers' clocks can't show the first of these.
		frozen(between(random, 600*time.Millisecond, 1500*time.Millisecond), true),
		frozen(between(random, time.Second, 8*time.Second), true),
	}
}

func TestNothingStalePassesTheCheckAndThePaceReturns(t *testing.T) {
	inEveryWay(t, 1, 7, func(w *world, random *rand.Rand) {
		counts := w.read()
		w.suffer(random, w.usualFaults(random)...)
		time.Sleep(2 * time.Second)
		counts.wantPace(w.t, func() { time.Sleep(16 * time.Second) })
	})
}

func TestNothingStalePassesOnAnyLinkAtAnyInterval(t *testing.T) {
	inEveryWay(t, 6, 0, func(w *world, random *rand.Rand) {
		w.interval = between(random, time.Second/2, []time.Duration{2 * time.Second, 30 * time.Second}[w.run%2])
		w.network.Mu.Lock()
		w.network.Delay = between(random, 0, 500*time.Millisecond) + time.Duration(w.run/2%3)*500*time.Millisecond
		w.network.Mu.Unlock()
		// Rounds then need spares.
		w.request.MinDistinct = peers - 1
		for _, node := range w.others[peers-2:] {
			node.SetStandby(true, 0)
		}
		w.t.Logf("an interval of %v, and a round trip of %v", w.interval, 2*w.network.Delay)
		counts := w.read()
		time.Sleep(validity)
		w.suffer(random, append(w.usualFaults(random),
			func() { w.freeze(between(random, time.Second, freeze.Unseen), false); time.Sleep(validity) },
			func() { w.freeze(between(random, freeze.Unseen, 6*time.Second), false); time.Sleep(validity) },
			func() { w.slew(2 * validity) },
		)...)
		counts.wantMore(w.t, 2*time.Minute)
	})
}

// Only here can the daemon and the Go client stand still while they hold their locks.
func TestNothingStalePassesInRealTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	w, random := newWorld(t), rand.New(rand.NewPCG(*harness.PuppetSeed, 0))
	w.serve()
	counts := w.read()
	w.suffer(random,
		func() { w.readers.hold(anyStall(random)) },
		func() { w.daemon.hold(anyStall(random)) },
		func() { w.freeze(validity+anySpan(random), true) },
	)
	counts.wantMore(t, time.Minute)
}
