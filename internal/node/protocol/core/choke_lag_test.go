package core

import (
	"fmt"
	"testing"
	"time"
)

// Every 15 s a queue fills and drains, so each step has another lag.
func TestLagThatSwingsIsNotTakenForAFullRouter(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{150, 2000} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			t.Parallel()
			var sum odds
			for seed := range 48 {
				o := newOutage(t, prefixes, uint64(seed)+*sweepSeed)
				o.crowd()
				o.settle(Config{})
				o.lose(23)
				o.during(40 * time.Second)
				for step := range int(5 * time.Minute / Step) {
					o.lag = Step * time.Duration(max(8+seed%16-step%60, 0)%12)
					sum = sum.plus(o.during(Step), 1)
				}
			}
			sum.wantServed(t, 99, 100)
		})
	}
}
