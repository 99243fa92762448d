package poll

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// taker is an application that spends some time on each batch, and some on each query.
type taker struct {
	fixed, each time.Duration
}

// serve has it answer a node that gets 80 queries a second. It returns how many a second were answered
// within 650 ms, its largest batch and its longest.
func (a taker) serve(w *world, n *node, random *rand.Rand, span time.Duration) (rate float64, largest int, longest time.Duration) {
	next, inTime := w.now, 0
	pass := func(d time.Duration) {
		end := w.now + d
		for ; next < end; next += time.Duration(random.ExpFloat64() * float64(time.Second) / 80) {
			w.now = next
			n.receive(n.queryFrom(public(1 + random.IntN(2000))))
		}
		w.now = end
	}
	for end := w.now + span; w.now < end; pass(time.Millisecond) {
		queries := n.Take(w.now)
		if len(queries) == 0 {
			continue
		}
		took := time.Duration(float64(a.fixed+a.each*time.Duration(len(queries))) * (0.95 + random.Float64()/10))
		pass(took)
		largest, longest = max(largest, len(queries)), max(longest, took)
		for _, q := range queries {
			if kept := n.application.inbox.taken[q.ID%maxWaiting]; w.now-kept.arrived < 650*time.Millisecond {
				inTime++
			}
			n.Answer(w.now, q.ID, nil, false)
		}
	}
	return float64(inTime) / span.Seconds(), largest, longest
}

func TestACostForEachBatchShrinksNoBatch(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		n, _ := w.start(public(0)), w.capture()
		a := taker{time.Duration(random.IntN(300)) * time.Millisecond, time.Duration(random.IntN(2000)) * time.Microsecond}
		possible := min(80, mostTaken/(a.fixed+mostTaken*a.each).Seconds())
		if rate, largest, _ := a.serve(w, n, random, time.Minute); rate < 0.85*possible || largest > mostTaken {
			t.Errorf("%+v answered %.1f of %.1f queries a second in time, in batches of up to %d", a, rate, possible, largest)
		}
	}
}

func TestSlowWorkersThatKeepUpAreNotTriedWithLargerBatches(t *testing.T) {
	const span = time.Minute
	o := newOffice(t, 340*time.Millisecond, 500*time.Millisecond, span)
	for range 31 {
		o.work(nil, o.now+span+MaxTimeout)
	}
	o.askFromAnywhere()
	o.every(500*time.Millisecond, span, func() {
		for range 30 {
			o.askFromAnywhere()
		}
	})
	o.wantShare(1)
}

func TestAStallLengthensNoBatchForGood(t *testing.T) {
	w, random := newWorld(t), rand.New(rand.NewPCG(1, 1))
	n, _ := w.start(public(0)), w.capture()
	slow := taker{each: 20 * time.Millisecond}
	taker{fixed: time.Second}.serve(w, n, random, 5*time.Second)
	slow.serve(w, n, random, 40*time.Second)
	if rate, _, longest := slow.serve(w, n, random, 20*time.Second); rate < 45 || longest > 2*batchTime {
		t.Errorf("it answered %.1f a second in time, in batches of up to %v", rate, longest)
	}
}

// shareInTime has workers answer 60 queries a second, which come in bursts. It returns the share that were answered within 650 ms.
func shareInTime(t *testing.T, workers, burst int, takes func(queries int) time.Duration) float64 {
	return shareWithin(t, 650*time.Millisecond, workers, burst, takes)
}

func shareWithin(t *testing.T, limit time.Duration, workers, burst int, takes func(queries int) time.Duration) float64 {
	w := newWorld(t)
	n, _ := w.start(public(0)), w.capture()
	end, asked, inTime := w.now+time.Minute, 0.0, 0.0
	var work func(done []Query)
	work = func(done []Query) {
		for _, q := range done {
			kept := n.application.inbox.taken[q.ID%maxWaiting]
			inTime += oneIf(kept != nil && w.now-kept.arrived < limit)
			n.Answer(w.now, q.ID, nil, false)
		}
		if taken := n.Take(w.now); len(taken) > 0 {
			w.after(takes(len(taken)), func() { work(taken) })
		} else if w.now < end {
			w.after(5*time.Millisecond, func() { work(nil) })
		}
	}
	for range workers {
		work(nil)
	}
	for ; asked < 3600; asked++ {
		w.after(time.Duration(int(asked)/burst*burst)*time.Second/60, func() { n.receive(n.queryFrom(public(1 + w.random.IntN(2000)))) })
	}
	w.finish()
	return inTime / asked
}

func TestWorkThatVariesDoesNotPassForAFixedCost(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 2))
		workers := 3 + random.IntN(6)
		mean := time.Duration(workers) * time.Second / 80
		share := shareInTime(t, workers, 15, func(queries int) (sum time.Duration) {
			for range queries {
				sum += time.Duration(random.ExpFloat64() * float64(mean))
			}
			return sum
		})
		if share < 0.97 {
			t.Errorf("%d workers of %v answered %.3f in time", workers, mean, share)
		}
	}
}

func TestAFixedCostThatSomeBatchesSkipShrinksNoBatch(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 3))
		fixed, oneIn := time.Duration(30+random.IntN(70))*time.Millisecond, 2+random.IntN(15)
		share := shareInTime(t, 1, 1+random.IntN(15), func(int) time.Duration {
			return time.Millisecond + fixed*time.Duration(min(random.IntN(oneIn), 1))
		})
		if share < 0.97 {
			t.Errorf("with %v for all but one batch in %d, it answered %.3f in time", fixed, oneIn, share)
		}
	}
}

func TestAStallShrinksNoBatchForLong(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 4))
		n, _ := w.start(public(0)), w.capture()
		far := taker{fixed: time.Duration(150+random.IntN(170)) * time.Millisecond}
		for _, took := range []time.Duration{far.fixed, time.Duration(1500+random.IntN(1000)) * time.Millisecond} {
			n.Take(w.now)
			n.receive(n.queryFrom(public(1)))
			lone := n.Take(w.now)[0]
			w.now += took
			n.Answer(w.now, lone.ID, nil, false)
		}
		if _, largest, _ := far.serve(w, n, random, 4*time.Second); largest < mostTaken {
			t.Errorf("%+v got batches of up to %d", far, largest)
		}
	}
}

// A lone query takes about half of batchTime, and a few together would keep up.
func TestASmallCostForEachBatchShrinksNoBatch(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 5))
		n, _ := w.start(public(0)), w.capture()
		a := taker{time.Duration(18+random.IntN(10)) * time.Millisecond, time.Duration(random.IntN(6000)) * time.Microsecond}
		if rate, _, _ := a.serve(w, n, random, time.Minute); rate < 76 {
			t.Errorf("%+v answered %.1f of 80 queries a second in time", a, rate)
		}
	}
}

func TestAFixedCostThatVariesWidelyShrinksNoBatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 6))
	share := shareInTime(t, 1, 1, func(int) time.Duration { return time.Duration(random.ExpFloat64() * float64(60*time.Millisecond)) })
	knownbug.Shows(t, "small-fixed-cost-gets-lone-queries", share < 0.97, "it answered %.3f in time", share)
}

// Batches of seven would keep up, and those of two or three would not.
func TestAnApplicationThatCanJustKeepUpGetsTheBatchesForIt(t *testing.T) {
	for _, a := range []struct{ fixed, each int }{{25, 9}, {30, 8}, {30, 11}, {35, 9}, {40, 10}} {
		for _, burst := range []int{1, 15} {
			share := shareInTime(t, 1, burst, func(queries int) time.Duration {
				return time.Duration(a.fixed+a.each*queries) * time.Millisecond
			})
			if share < 0.97 {
				t.Errorf("with %d ms for each batch, %d for each query and bursts of %d, it answered %.3f in time", a.fixed, a.each, burst, share)
			}
		}
	}
}

// The timeout is 250 ms, and the round trip 40. With batches of up to twice the fixed cost, the workers answered 99% in time.
func TestLongerBatchesCostNoVotesAtAShortTimeout(t *testing.T) {
	share := shareWithin(t, 210*time.Millisecond, 8, 15, func(queries int) time.Duration {
		return time.Duration(30+60*queries) * time.Millisecond
	})
	knownbug.Shows(t, "small-fixed-cost-gets-lone-queries", share < 0.9, "it answered %.3f in time", share)
}
