package reach

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const day = 24 * time.Hour

var launch = time.Date(2027, time.January, 4, 3, 0, 0, 0, time.UTC)

// A counter is a node that counts exactly, and serves whenever it meets its requirement.
type counter struct {
	Size
	// now is the true time, and skew the error of the node's clock.
	now  time.Time
	skew time.Duration
}

func newCounter(floor int) *counter {
	c := &counter{now: launch}
	c.floors.All = floor
	c.restart(0)
	return c
}

func (c *counter) restart(off time.Duration) {
	c.now, c.Size = c.now.Add(off), NewSize(c.floors, FloorShare, c.Lasting(), off)
	c.SetWallClock(c.now.Add(c.skew))
}

func (c *counter) confirm(floor int) { c.SetFloors(Floors{floor, c.now, Word{Floor: int64(floor)}}) }

// among returns for how much of a time the node serves among so many prefixes.
func (c *counter) among(live float64, length time.Duration) (served time.Duration) {
	const step = 10 * time.Second
	for range length / step {
		c.now = c.now.Add(step)
		if c.pass(step); live >= c.Required() {
			c.see(step, live)
			served += step
		}
	}
	return served
}

func (c *counter) wantServed(t *testing.T, live float64, length, want time.Duration) {
	t.Helper()
	if served := c.among(live, length); served != want {
		t.Fatalf("among %v it served for %v of %v, want %v; it keeps %+v", live, served, length, want, c.Lasting())
	}
}

func TestUnderADailyConfirmationNoCrowdHaltsANode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	c := newCounter(56)
	for range 30 {
		c.confirm(56)
		for range 24 {
			if random.IntN(8) == 0 {
				c.restart(0)
			}
			c.wantServed(t, []float64{70, 100, 700}[random.IntN(3)], time.Hour, time.Hour)
		}
	}
}

func TestOneConfirmationEndsAHaltForGoodAndACutStillStopsTheNode(t *testing.T) {
	for _, left := range []float64{750, 600, 300, 20} {
		for _, late := range []time.Duration{0, FreshFor - time.Minute, 8 * day} {
			for _, off := range []bool{false, true} {
				c := newCounter(800)
				c.among(1000, 3*day)
				c.wantServed(t, left, time.Minute, 0)
				cure := Floors{RightFloor(int(left)), c.now, Word{ShrunkAt: 2}}
				if off {
					c.restart(late)
				} else {
					c.wantServed(t, left, late, 0)
				}
				c.SetFloors(cure)
				for range 4 {
					c.wantServed(t, left, 5*day, 5*day)
					c.restart(time.Minute)
				}
				c.among(2*left, day)
				c.wantServed(t, 1.5*left, day, 0)
			}
		}
	}
}

func TestAConfirmationSetsNoSizeAsideThatWasSeenAfterIt(t *testing.T) {
	c := newCounter(400)
	c.among(1000, 3*day)
	c.wantServed(t, 700, day, 0)
	c.SetFloors(Floors{All: 400, Confirmed: launch})
	c.wantServed(t, 700, day, 0)
}

func TestAConfirmationLapsesByTheClockOrByTheTimeHeldWhicheverIsFirst(t *testing.T) {
	for skew, fresh := range map[time.Duration]time.Duration{0: FreshFor, -50 * 365 * day: FreshFor, day: day} {
		c := newCounter(400)
		c.skew = skew
		c.confirm(400)
		for hour := range fresh/time.Hour - 1 {
			// Each day has quiet hours, so that the larger size never holds for a whole one.
			c.among([]float64{500, 1000}[min(hour%24/2, 1)], time.Hour)
			// Nor does a file that is lost and fetched again start the two days afresh.
			c.SetFloors(Floors{All: 400})
			c.restart(0)
			c.SetFloors(Floors{All: 400, Confirmed: launch})
		}
		c.wantServed(t, 780, 9*day, time.Hour-10*time.Second)
	}
}

func TestTheNextFileUndoesAllThatAnyFilesHaveDone(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCounter(400)
		c.confirm(400)
		c.among(1000, 3*day)
		honest := c.floors
		for range 6 {
			dates := []time.Time{{}, launch, c.now, c.now.AddDate(70, 0, 0)}
			c.SetFloors(Floors{All: 1 + random.IntN(2000), Confirmed: dates[random.IntN(len(dates))]})
			if c.among(500, 5*time.Minute); random.IntN(2) == 0 {
				c.restart(0)
			}
		}
		// Half an hour of serving fades a size by half a percent.
		c.SetFloors(honest)
		wantRequired(t, &c.Size, "under the honest file", 796, 800)
	}
}

func TestANetworkThatShrinksInManyStepsKeepsFewSizesAndTheLargest(t *testing.T) {
	c := newCounter(8)
	c.confirm(8)
	for live := 50_000.0; live > 8; live *= 0.9 {
		c.among(live, 5*time.Minute)
	}
	sizes := c.Lasting().Sizes
	if len(sizes) != MostSizes || sizes[0].Prefixes < 46_000 || !slices.IsSortedFunc(sizes, func(a, b Seen) int { return int(b.Prefixes - a.Prefixes) }) {
		t.Errorf("it keeps %v", sizes)
	}
}

func TestNoDowntimeMakesAConfirmationFreshAgain(t *testing.T) {
	for _, off := range []time.Duration{FreshFor, 400 * day, math.MaxInt64} {
		for _, skew := range []time.Duration{0, -day, -400 * day} {
			c := newCounter(8)
			c.restartWithSkew(skew)
			c.confirm(8)
			for range 3 {
				c.among(0, time.Hour)
				if c.restart(off); c.Fresh() {
					t.Fatalf("after %v off, by a clock that is %v out, it keeps %+v", off, skew, c.Lasting())
				}
			}
		}
	}
}

func TestNoClockMakesAConfirmationFreshThatWasHeldForTwoDays(t *testing.T) {
	floors := Floors{All: 8, Confirmed: launch}
	for _, held := range []time.Duration{FreshFor, math.MaxInt64} {
		s := NewSize(floors, FloorShare, Usual{}, 0)
		for range 3 {
			s.pass(held)
			s = NewSize(floors, FloorShare, s.Lasting(), math.MaxInt64)
			if s.SetWallClock(launch); s.Fresh() {
				t.Fatalf("it keeps %+v", s.Lasting())
			}
		}
	}
}

func TestANewcomerHeedsWarningsUnlessItsFloorIsFresh(t *testing.T) {
	c := newCounter(8)
	if c.confirm(8); c.isNew() {
		t.Error("it heeds them under a fresh floor")
	}
	if c.among(0, FreshFor); !c.isNew() {
		t.Error("it heeds none after the two days")
	}
}
