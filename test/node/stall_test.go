package node

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// A stolen core stops one step after another, at any point.
func TestATheftOfTheCoreIsNotTakenForACut(t *testing.T) {
	harness.AmongPuppets(t, 600, func(t *testing.T, p *harness.Puppets) {
		random, cuts := rand.New(rand.NewPCG(1, 0)), 0
		points := []*atomic.Int64{&p.Stall, &p.StallAfterRead, &p.StallBeforeWrite}
		const thefts, lasts, every = 40, 10 * time.Second, 10 * time.Millisecond
		for range thefts {
			cut := false
			for began := time.Now(); time.Since(began) < 4*lasts; time.Sleep(every) {
				if time.Since(began) < lasts && points[0].Load()+points[1].Load()+points[2].Load() == 0 {
					points[random.IntN(len(points))].Store(random.Int64N(int64(5 * time.Second)))
				}
				if time.Since(began)%peersample.DefaultInterval == 0 {
					_, err := p.Sample(20)
					cut = cut || errors.Is(err, peersample.ErrCutOff)
				}
			}
			if cut {
				cuts++
			}
		}
		if cuts > 0 {
			t.Errorf("%d of %d were", cuts, thefts)
		}
	})
}

// Its repeats would have been answered.
func TestAStallThatKeepsLostChallengesFromBeingRepeatedIsNotTakenForACut(t *testing.T) {
	harness.AmongPuppets(t, 600, func(t *testing.T, p *harness.Puppets) {
		const trials = 40
		cuts := 0
		for i := range trials {
			stall, cut := []time.Duration{0, 4 * time.Second, 5 * time.Second, 6 * time.Second}[i%4], false
			p.Locked(func() { p.Down = true })
			time.Sleep(time.Second)
			p.Locked(func() { p.Down = false })
			p.Stall.Store(int64(stall))
			for range 160 {
				time.Sleep(peersample.DefaultInterval)
				_, err := p.Sample(20)
				if cut = cut || errors.Is(err, peersample.ErrCutOff); err != nil && stall == 0 {
					t.Fatal(err)
				}
			}
			if cut {
				cuts++
			}
		}
		if cuts > 0 {
			t.Errorf("%d of %d stalls are", cuts, trials*3/4)
		}
	})
}
