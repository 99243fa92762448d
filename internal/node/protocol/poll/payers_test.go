package poll

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// Loops that keep taking new names, as clients or users, compete with a steady voter.
func TestEverNewCallersNeitherPassTheRationNorStarveASteadyOne(t *testing.T) {
	const span, step = 2 * time.Minute, 50 * time.Millisecond
	for seed := range uint64(90) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		n, began := w.start(public(0)), w.now
		rate, loops, life := usualRate+float64(random.IntN(200)), 1+random.IntN(8), step<<random.IntN(9)
		n.ration.rate = rate
		var steady, all float64
		ask := func(o Owner) float64 {
			if n.withinRation(w.now, o) != nil {
				return 0
			}
			n.spendRation(w.now, &Poll{request: Request{Owner: o}, Ballots: make([]Ballot, roundSize)})
			all += roundSize
			return roundSize
		}
		for ; w.now < began+span; w.now += step {
			for _, loop := range random.Perm(loops + 1) {
				if name := fmt.Sprint(loop, w.now/life); loop < loops {
					ask([]Owner{{Client: name}, {User: name}}[seed%2])
				} else {
					steady += ask(Owner{Client: "voter"})
				}
			}
		}
		// The usual pace is owed whatever the rate, and can come on top of it. The new callers' share is one more.
		if allowed := rate * span.Seconds(); all > allowed+usualRate*span.Seconds() || steady < 0.9*allowed/float64(loops+2) {
			t.Errorf("%d loops with a new name each %v: %.0f queries of %.0f were sent, and %.0f by the voter", loops, life, all, allowed, steady)
		}
	}
}
