package core

import (
	"fmt"
	"testing"
	"time"
)

// Over the floor the users of one caller have different seats, and under it the same. Only the usual user's samples are judged.
func TestUsualUserKeepsItsMarginBesideAnotherOfItsCaller(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{19, 23} {
		// The other takes so many rounds, so far apart, and is replaced after a time.
		for _, c := range []struct {
			rounds       int
			apart, lasts time.Duration
		}{{1, 10 * time.Second, time.Hour}, {1, Step, time.Hour}, {5, Step, time.Hour}, {1, Step, time.Second}} {
			t.Run(fmt.Sprint(loss, c), func(t *testing.T) {
				t.Parallel()
				o, kin := newOutage(t, 3000, *sweepSeed), new(Kin)
				usual, other := &Client{Kin: kin}, &Client{Kin: kin}
				o.ask = func() {
					if o.now%c.lasts == 0 {
						o.victim.Retire(other)
						other = &Client{Kin: kin}
					}
					o.take(other, c.rounds*oneIf(o.now%c.apart == 0), 20)
					o.round(usual)
				}
				o.settle(Config{})
				o.lose(loss)
				o.during(7*time.Minute).wantServed(t, 100, 100)
				o.wantMargin()
			})
		}
	}
}
