package reach

import (
	"fmt"
	"math"
	"testing"
	"time"
)

// usualShare is the part of the usual size that these tests require.
const usualShare = 2.0 / 3

// watch has a node serve among so many prefixes.
func (s *Size) watch(duration time.Duration, live float64) {
	for range duration / time.Second {
		s.pass(time.Second)
		s.see(time.Second, live)
	}
}

func settled(floors Floors) *Size {
	s := NewSize(floors, usualShare, Usual{}, 0)
	s.watch(3*time.Hour, 1200)
	return &s
}

func wantRequired(t *testing.T, s *Size, when string, low, high float64) {
	t.Helper()
	if got := s.Required(); !(got >= low && got <= high) {
		t.Errorf("%s it requires %.1f, want %v to %v", when, got, low, high)
	}
}

func TestUsualSizeRisesInHoursAndFadesInDays(t *testing.T) {
	s := settled(Floors{All: 100})
	wantRequired(t, s, "at first", 790, 800)
	s.watch(20*time.Minute, 2400)
	s.watch(time.Hour, 1200)
	wantRequired(t, s, "after a visit", 790, 830)
	s.watch(5*time.Hour, 2400) // a little over half of the time served by then
	wantRequired(t, s, "after lasting growth", 1500, 1600)
	s.watch(3*time.Hour, 1600)
	wantRequired(t, s, "after hours of less", 1480, 1600)
	s.watch(72*time.Hour, 1600)
	wantRequired(t, s, "after days of less", 1060, 1070)
}

// Growth lasts once it has held for half of the time served, of which 48 minutes count after a restart, or for a day.
func TestGrowthIsAdoptedNeitherSoonerNorLaterThanIsDue(t *testing.T) {
	floors := Floors{All: 100}
	for _, c := range []struct {
		served, notBy, by time.Duration
		restart           bool
	}{
		{time.Hour, 45 * time.Minute, 75 * time.Minute, false},
		{4*time.Hour + 20*time.Minute, 3*time.Hour + 15*time.Minute, 5 * time.Hour, false},
		{4*time.Hour + 20*time.Minute, 40 * time.Minute, time.Hour, true},
		{96 * time.Hour, 21 * time.Hour, 27 * time.Hour, false},
	} {
		s := NewSize(floors, usualShare, Usual{}, 0)
		if s.watch(c.served, 1200); c.restart {
			s = NewSize(floors, usualShare, s.Lasting(), 0)
		}
		s.watch(c.notBy, 2400)
		wantRequired(t, &s, fmt.Sprintf("%+v: too soon", c), 790, 800)
		s.watch(c.by-c.notBy, 2400)
		wantRequired(t, &s, fmt.Sprintf("%+v: when it is due", c), 1590, 1600)
	}
}

func TestUsualSizeOutlastsARestartAfterAnyTime(t *testing.T) {
	floors := Floors{All: 100}
	saved := settled(floors).Lasting()
	for ago, want := range map[time.Duration]float64{-1000 * time.Hour: 800, time.Second: 800, halfLife: 800, 100 * halfLife: 800} {
		s := NewSize(floors, usualShare, saved, ago)
		wantRequired(t, &s, ago.String()+" later", 0.98*want, want)
	}
}

func TestAGrowthThatWasMissedIsLearnedAtANewcomersPace(t *testing.T) {
	floors := Floors{All: 100}
	for _, off := range []time.Duration{4 * time.Hour, 3 * 24 * time.Hour, 30 * 24 * time.Hour} {
		restarted, paused := NewSize(floors, usualShare, Usual{Sizes: []Seen{{Prefixes: 1200}}, Served: 30 * 24 * time.Hour}, off), settled(floors)
		paused.rest(off)
		for _, s := range []*Size{&restarted, paused} {
			s.watch(time.Minute, 2400)
			wantRequired(t, s, fmt.Sprint("a minute after ", off, " off"), 1600, 1600)
		}
	}
}

func TestANodeThatRestartsDailyLearnsGrowthAndLosesNothing(t *testing.T) {
	floors := Floors{All: 100}
	s := NewSize(floors, usualShare, Usual{Sizes: []Seen{{Prefixes: 1200}}, Served: 30 * 24 * time.Hour}, time.Second)
	for range 24 {
		s.watch(time.Hour, 2400)
		wantRequired(t, &s, "during the day", 800, 1600)
	}
	wantRequired(t, &s, "after a day", 1600, 1600)
}

func TestTheBusyHoursOfADayAreNotLasting(t *testing.T) {
	s := settled(Floors{All: 100})
	s.watch(48*time.Hour, 1200)
	for range 3 {
		s.watch(16*time.Hour, 2400)
		wantRequired(t, s, "at the end of the busy hours", 800, 810)
		s.watch(8*time.Hour, 1200)
	}
}

func TestVisitJustAfterAResetIsNotLasting(t *testing.T) {
	running := settled(Floors{All: 900})
	running.SetFloors(Floors{All: 960})
	running.Reset()
	restarted := NewSize(Floors{All: 960}, usualShare, running.Lasting(), 0)
	for _, s := range []*Size{running, &restarted} {
		s.watch(20*time.Minute, 2400)
		s.watch(time.Hour, 1200)
		wantRequired(t, s, "after the visit", 960, 960)
		if usual := s.Usual(); usual < 1190 {
			t.Errorf("its usual size is %.0f", usual)
		}
	}
}

func TestSizeSavedWithoutItsFloorsIsKept(t *testing.T) {
	s := NewSize(Floors{All: 100}, usualShare, Usual{Sizes: []Seen{{Prefixes: 1200}}}, 0)
	wantRequired(t, &s, "after an upgrade", 799, 801)
}

func TestReachIsStatedAgainstTheFloorsNetworkOrTheUsualSize(t *testing.T) {
	for floor, want := range map[int]float64{100: 1200, 1200: 1500} {
		if got := settled(Floors{All: floor}).Whole(); math.Abs(got/want-1) > 0.02 {
			t.Errorf("with a floor of %d the whole is %.0f", floor, got)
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

func TestALongCutWearsNothingDown(t *testing.T) {
	g := NewGate(0, *settled(Floors{All: 100}))
	for now := time.Duration(0); now < 24*time.Hour; now += longestStall {
		g.Advance(now, 700, false, Stock{})
	}
	wantRequired(t, &g.Size, "after a day of refusing", 800, 800)
}

func TestAResetIsKeptAsSuchUntilThereIsAUsualSize(t *testing.T) {
	floors := Floors{All: 8}
	s := NewSize(floors, 0.8, Usual{}, 0)
	s.watch(10*time.Second, 100)
	if s.Reset(); s.Usual() != 0 || s.Lasting().Served != 10*time.Second || !s.Lasting().Accepted {
		t.Errorf("it keeps %+v", s.Lasting())
	}
	for off, isNew := range map[time.Duration]bool{23 * time.Hour: false, 25 * time.Hour: true} {
		if back := NewSize(floors, 0.8, s.Lasting(), off); back.isNew() != isNew {
			t.Errorf("after a reset and %v off it is new: %v", off, !isNew)
		}
	}
	s.watch(time.Hour, 100)
	restarted, paused, napped := NewSize(floors, 0.8, s.Lasting(), time.Second), s, s
	paused.rest(3 * time.Hour)
	if napped.rest(time.Minute); napped.isNew() {
		t.Error("a short pause has made it new")
	}
	for name, back := range map[string]*Size{"restart": &restarted, "long pause": &paused} {
		if back.watch(10*time.Second, 100); !back.isNew() {
			t.Errorf("after a %s it heeds no warning", name)
		}
		if back.watch(newFor, 100); back.isNew() {
			t.Errorf("after a %s it stays new", name)
		}
	}
}
