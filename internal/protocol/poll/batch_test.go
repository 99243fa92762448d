package poll

import (
	"math/rand/v2"
	"testing"
	"time"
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
		w, random := newWorld(t, hashScheme{}), rand.New(rand.NewPCG(seed, 1))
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
	w, random := newWorld(t, hashScheme{}), rand.New(rand.NewPCG(1, 1))
	n, _ := w.start(public(0)), w.capture()
	slow := taker{each: 20 * time.Millisecond}
	taker{fixed: time.Second}.serve(w, n, random, 5*time.Second)
	slow.serve(w, n, random, 40*time.Second)
	if rate, _, longest := slow.serve(w, n, random, 20*time.Second); rate < 45 || longest > 2*batchTime {
		t.Errorf("it answered %.1f a second in time, in batches of up to %v", rate, longest)
	}
}

// A batch for which the application has no fixed cost is as large as fits in batchTime at the pace of the last.
func TestWorkThatVariesDoesNotPassForAFixedCost(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newWorld(t, hashScheme{}), rand.New(rand.NewPCG(seed, 2))
		n, _ := w.start(public(0)), w.capture()
		mean, end := 50*time.Millisecond+time.Duration(random.IntN(150))*time.Millisecond, w.now+time.Minute
		batches, large := 0, 0
		var work func(done []Query, took time.Duration)
		work = func(done []Query, took time.Duration) {
			for _, q := range done {
				n.Answer(w.now, q.ID, nil, false)
			}
			if len(done) > 0 {
				if batches++; n.application.batch > max(int(batchTime*time.Duration(len(done))/took), 1) {
					large++
				}
			}
			taken, takes := n.Take(w.now), time.Millisecond
			for range taken {
				takes += time.Duration(random.ExpFloat64() * float64(mean))
			}
			if w.now < end {
				w.after(takes, func() { work(taken, takes) })
			}
		}
		for range 2 + random.IntN(7) {
			work(nil, 0)
		}
		for at := time.Duration(0); at < time.Minute; at += 250 * time.Millisecond {
			w.after(at, func() {
				for range 15 {
					n.receive(n.queryFrom(public(1 + random.IntN(2000))))
				}
			})
		}
		if w.finish(); large > batches/100 {
			t.Errorf("seed %d, %v a query: %d of %d batches were larger", seed, mean, large, batches)
		}
	}
}
