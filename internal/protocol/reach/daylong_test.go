package reach

import (
	"testing"
	"time"
)

func TestASizeThatHasHeldForADayCountsUntilAPersonAcceptsALoss(t *testing.T) {
	for name, accept := range map[string]func(*counter){
		"a new floor": func(c *counter) { c.confirm(440) },
		"censuses":    func(c *counter) { c.confirm(400); c.floors.Word.ShrunkAt++ },
		"a reset":     func(c *counter) { c.Reset() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCounter(400)
			c.confirm(400)
			for range 5 {
				c.among(1000, 5*time.Hour)
				c.restart(time.Minute)
			}
			// The timer has been fooled, and walks the floor down.
			for _, floor := range []int{400, 392, 385} {
				c.confirm(floor)
				c.wantServed(t, 780, 12*time.Hour, 0)
			}
			c.wantServed(t, 1000, time.Hour, time.Hour)
			c.confirm(392)
			c.among(1000, time.Minute)
			c.confirm(399)
			c.among(1000, time.Minute)
			c.wantServed(t, 550, time.Minute, 0)
			accept(c)
			c.wantServed(t, 550, 5*day, 5*day)
		})
	}
}

func TestNeitherADailySwingNorOnlyItsBusyHoursHoldForADay(t *testing.T) {
	for _, offAtNight := range []bool{false, true} {
		c := newCounter(56)
		for range 7 {
			c.confirm(56)
			if c.among(700, 21*time.Hour); offAtNight {
				c.restart(3 * time.Hour)
			} else {
				c.wantServed(t, 70, 3*time.Hour, 3*time.Hour)
			}
		}
		c.wantServed(t, 70, time.Hour, time.Hour)
	}
}

func TestStepsOfTheTimerThatANodeHasMissedAreNoPersonsWord(t *testing.T) {
	for days := 1; days <= mostSteps+2; days++ {
		for _, sign := range []int{-1, 1} {
			c, floor, want := newCounter(400), 400, time.Duration(0)
			c.confirm(floor)
			c.among(1000, 25*time.Hour)
			c.confirm(floor)
			c.restart(time.Duration(days) * day)
			for range days {
				floor += sign * TimerStep(floor)
			}
			if c.confirm(floor); days > mostSteps {
				want = time.Hour
			}
			c.wantServed(t, 550, time.Hour, want)
		}
	}
}
