package reach

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// usualShare is the part of the usual size that the tests of the gate require.
const usualShare = 2.0 / 3

const day = 24 * time.Hour

var launch = time.Date(2027, time.January, 4, 3, 0, 0, 0, time.UTC)

// A counter is a node that counts exactly, and serves whenever it meets its requirement.
type counter struct {
	Size
	// now is the true time, and skew the error of the node's clock.
	now  time.Time
	skew time.Duration
}

// newCounter has seen 1,000 prefixes under a floor of 400, which was confirmed at the launch.
func newCounter() *counter {
	c := &counter{now: launch}
	c.floors = Floors{All: 400, Confirmed: launch, Serial: 5, ShrunkAt: 3}
	c.restart(0)
	c.among(1000, time.Minute)
	return c
}

func (c *counter) restart(off time.Duration) {
	c.now, c.Size = c.now.Add(off), NewSize(c.floors, FloorShare, c.Lasting(), off)
	c.SetWallClock(c.now.Add(c.skew))
}

// confirm is a run of the timer, and accept a person's word.
func (c *counter) confirm() {
	c.SetFloors(Floors{c.floors.All, c.now, c.floors.Serial + 1, c.floors.ShrunkAt})
}

func (c *counter) accept(floor int) {
	c.SetFloors(Floors{floor, c.now, c.floors.Serial + 1, c.floors.Serial + 1})
}

func (c *counter) among(live float64, length time.Duration) {
	for range length / countTime {
		c.now = c.now.Add(countTime)
		if c.pass(countTime); live >= c.Required() {
			c.see(countTime, reading{live: live})
		}
	}
}

func (c *counter) wantUsual(t *testing.T, when string, want float64) {
	t.Helper()
	if got := c.Usual(); math.Abs(got-want) > 0.5 || c.Required() != max(float64(c.Floor()), FloorShare*math.Round(got)) {
		t.Fatalf("%s its usual size is %.1f, want %.1f, and it requires %.1f; it keeps %+v", when, got, want, c.Required(), c.Lasting())
	}
}

func TestASizeCountsOnceItHasHeldFor50Seconds(t *testing.T) {
	c := newCounter()
	c.among(1000, 3*day)
	for range 3 {
		c.among(9000, 45*time.Second)
		c.among(1000, countTime)
	}
	c.wantUsual(t, "after short visits", 1000)
	c.among(1400, 50*time.Second)
	c.wantUsual(t, "after a growth", 1400)
}

func TestNeitherTimeNorARestartNorAFloorLowersASize(t *testing.T) {
	c := newCounter()
	c.among(820, 9*day)
	for i, off := range []time.Duration{-1000 * time.Hour, time.Second, 400 * day} {
		c.skew = off
		c.restart(off)
		c.SetFloors(Floors{All: 8 + 2000*(i%2), Confirmed: launch, Serial: int64(100 + i), ShrunkAt: 3})
		c.among(820, time.Hour)
		c.wantUsual(t, "with "+off.String()+" off", 1000)
	}
}

func TestTheTimerLowersASizeByOneStepADay(t *testing.T) {
	for name, c := range map[string]struct {
		runs  int
		apart time.Duration
		want  float64
	}{
		"daily":           {5, day, 904},
		"every minute":    {50, time.Minute, 1000},
		"every hour":      {48, time.Hour, 960.4},
		"once, very late": {1, 30 * day, 980},
	} {
		// It is the same to a node that has taken every file, and to one that has missed all but the last.
		running, returning := newCounter(), newCounter()
		for range c.runs {
			running.now = running.now.Add(c.apart)
			running.confirm()
		}
		running.wantUsual(t, name, c.want)
		returning.SetFloors(running.floors)
		returning.wantUsual(t, name, c.want)
	}
}

func TestAFirstConfirmationIsOneStepWhateverItsSerial(t *testing.T) {
	s := NewSize(Floors{}, FloorShare, Usual{Sizes: []Seen{{Prefixes: 1000}}}, 0)
	if s.SetFloors(Floors{Confirmed: launch, Serial: 2027010400}); s.Usual() != 980 {
		t.Errorf("it is %v", s.Usual())
	}
}

func TestASmallSizeFallsAsFastAsTheTimerMovesItsFloor(t *testing.T) {
	if got := (Seen{Prefixes: 25}).under(Word{Serial: 4, Confirmed: 4 * secondsPerDay}); RightFloor(int(got)) != RightFloor(25)-4*TimerStep(20) {
		t.Errorf("after four steps it is %v", got)
	}
}

func TestAPersonsWordEndsAHaltForGoodAndACutStillStopsTheNode(t *testing.T) {
	for _, left := range []float64{750, 300, 20} {
		c := newCounter()
		c.among(left, day)
		c.accept(RightFloor(int(left)))
		c.wantUsual(t, "at the word", 0)
		c.among(left, 3*day)
		c.restart(9 * day)
		c.wantUsual(t, "after it", left)
		c.among(2*left, time.Minute)
		c.SetFloors(c.floors)
		c.wantUsual(t, "when the same word is taken again after a growth", 2*left)
	}
}

func TestNoCountFromBeforeAWordIsEnteredAfterIt(t *testing.T) {
	for name, word := range map[string]func(*counter){
		"a person's": func(c *counter) { c.accept(400) }, "an operator's": (*counter).Reset, "another unit": func(c *counter) { c.SetUnit(2) },
	} {
		c := newCounter()
		c.SetUnit(1)
		c.wantUsual(t, "in its first unit", 1000)
		word(c)
		c.among(900, 2*countTime)
		c.among(600, time.Minute)
		c.wantUsual(t, "after "+name, 600)
	}
}

// Meanwhile the node is in a cut, and attackers choose the size that it sees.
func TestTheNextFileUndoesAllThatAnyFilesHaveDone(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCounter()
		honest := c.floors
		for i := range random.IntN(3 * MostSizes) {
			serial := c.floors.Serial + 1 + random.Int64N(1000)
			dates := []time.Time{{}, launch, c.now, c.now.AddDate(70, 0, 0)}
			c.SetFloors(Floors{1 + random.IntN(500), dates[random.IntN(len(dates))], serial, []int64{0, 3, serial}[random.IntN(3)]})
			if c.among(700-float64(i), time.Minute); random.IntN(4) == 0 {
				c.restart(0)
			}
		}
		honest.Serial = c.floors.Serial + 1
		c.SetFloors(honest)
		c.wantUsual(t, "under the honest file", 1000)
		if kept := len(c.Lasting().Sizes); kept > MostSizes {
			t.Fatalf("it keeps %d sizes", kept)
		}
	}
}

func TestNoFileMakesASizeThatLaterOnesCannotLower(t *testing.T) {
	for name, stolen := range map[string]Floors{
		"a date to come":   {400, launch.AddDate(70, 0, 0), 6, 3},
		"the last serials": {400, launch, math.MaxUint32, math.MaxUint32},
	} {
		for _, byTimer := range []bool{false, true} {
			c := newCounter()
			c.SetFloors(stolen)
			c.among(1200, time.Minute)
			c.SetFloors(Floors{All: 400, Confirmed: launch, Serial: 7})
			if byTimer {
				c.among(1000, day)
				c.confirm()
				c.wantUsual(t, "after "+name+" and a step", 1176)
			}
			c.accept(400)
			c.wantUsual(t, "after "+name+" and a person's word", 0)
		}
	}
}

func TestAFileThatIsLostAndFetchedAgainLowersNothing(t *testing.T) {
	c := newCounter()
	newest := c.floors
	for _, earlier := range []Floors{{All: 400, Serial: 1}, {All: 400, Serial: 2, ShrunkAt: 2}, newest} {
		c.SetFloors(earlier)
		c.among(300, time.Hour)
		c.restart(0)
	}
	c.wantUsual(t, "with the newest file", 1000)
}

func TestTheSizeOfAnEarlierReleaseIsSetAsideOnlyByALossThatMayBeLater(t *testing.T) {
	seen := launch.Unix()
	for _, c := range []struct {
		saved Word
		file  Floors
		want  float64
	}{
		{Word{NoSerial, 0, seen}, Floors{Serial: 90, ShrunkAt: 7, Confirmed: launch.Add(-time.Hour)}, 1000},
		{Word{NoSerial, 0, seen}, Floors{Serial: 90, ShrunkAt: 7, Confirmed: launch.Add(time.Hour)}, 0},
		{Word{NoSerial, 0, seen}, Floors{Serial: 90, Confirmed: launch.AddDate(1, 0, 0)}, 1000},
		{Word{NoSerial, 7, 0}, Floors{Serial: 90, ShrunkAt: 7, Confirmed: launch}, 1000},
		{Word{NoSerial, 7, 0}, Floors{Serial: 90, ShrunkAt: 8, Confirmed: launch}, 0},
	} {
		s := NewSize(Floors{}, FloorShare, Usual{Sizes: []Seen{{1000, c.saved}}}, 0)
		if s.SetFloors(c.file); s.Usual() != c.want {
			t.Errorf("%+v: it is %v", c, s.Usual())
		}
	}
}

func TestReachIsStatedAgainstTheFloorsNetworkOrTheUsualSize(t *testing.T) {
	c := newCounter()
	for floor, want := range map[int]float64{100: 1000, 1200: 1500} {
		if c.floors.All = floor; c.Whole() != want {
			t.Errorf("with a floor of %d the whole is %.0f", floor, c.Whole())
		}
	}
}

func TestNoSavedSizeUndoesTheFloor(t *testing.T) {
	for _, all := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), -5, 0, 500} {
		if s := NewSize(Floors{All: 100}, usualShare, Usual{Sizes: []Seen{{Prefixes: all}}}, time.Hour); !(s.Required() >= 100 && s.Required() < 1e9) {
			t.Fatalf("with %v saved it requires %v", all, s.Required())
		}
	}
}

func TestAResetOutranksPeersUntilTheyAgreeOrTheNodeHasBeenOffForADay(t *testing.T) {
	c := newCounter()
	c.Reset()
	for off, accepted := range map[time.Duration]bool{23 * time.Hour: true, 25 * time.Hour: false} {
		if back := NewSize(c.floors, FloorShare, c.Lasting(), off); back.kept.Accepted != accepted {
			t.Errorf("after %v off it holds: %v", off, !accepted)
		}
	}
	for _, stated := range []float64{1000, 0, 1000} {
		c.stated = stated
		c.among(600, calmTime-time.Minute)
		c.wantUsual(t, "while peers state more, or are away", 600)
	}
	c.stated = 620
	c.among(600, calmTime+time.Minute)
	if c.stated = 1000; c.Required() != 800 {
		t.Errorf("once they have agreed, it requires %v of their next size", c.Required())
	}
}
