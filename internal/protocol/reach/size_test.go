package reach

import (
	"math"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// usualShare is the part of the usual size that these tests require.
const usualShare = 2.0 / 3

// watch has a node serve among so many prefixes, a quarter of them IPv6.
func (s *Size) watch(duration time.Duration, live float64) {
	for range duration / time.Second {
		s.fade(time.Second)
		s.see(time.Second, count{live, live / 4})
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
	s.watch(2*time.Hour, 2400)
	wantRequired(t, s, "after lasting growth", 1500, 1600)
	s.watch(3*time.Hour, 1600)
	wantRequired(t, s, "after hours of less", 1480, 1600)
	s.watch(72*time.Hour, 1600)
	wantRequired(t, s, "after days of less", 1060, 1070)
}

func TestUsualSizeOutlastsARestartAndFadesWhileDown(t *testing.T) {
	floors := Floors{All: 100}
	saved := settled(floors).Lasting()
	for ago, want := range map[time.Duration]float64{-1000 * time.Hour: 800, time.Second: 800, halfLife: 400, 100 * halfLife: 100} {
		s := NewSize(floors, usualShare, saved, ago)
		wantRequired(t, &s, ago.String()+" later", 0.98*want, want)
	}
}

func TestAnyChangedFloorStartsTheUsualSizeAfresh(t *testing.T) {
	before := Floors{100, 80, 60}
	for floors, want := range map[Floors]float64{
		before: 800, {101, 80, 60}: 101, {100, 0, 0}: 100, {900, 0, 0}: 900,
		{99, 80, 60}: 99, {100, 79, 60}: 100, {100, 80, 61}: 100,
	} {
		running := settled(before)
		restarted := NewSize(floors, usualShare, running.Lasting(), 0)
		running.SetFloors(floors)
		wantRequired(t, running, "with new floors", 0.98*want, want)
		wantRequired(t, &restarted, "after a restart", 0.98*want, want)
	}
}

func TestVisitJustAfterANewFloorIsNotLasting(t *testing.T) {
	running := settled(Floors{All: 900})
	running.SetFloors(Floors{All: 960})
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
	s := NewSize(Floors{All: 100}, usualShare, Usual{All: 1200}, 0)
	wantRequired(t, &s, "after an upgrade", 799, 801)
}

func TestFamilyFloorIsInForceOnlyWhileTheOtherFamilyFails(t *testing.T) {
	const both = prefix.IPv4 | prefix.IPv6
	for _, c := range []struct {
		floors           Floors
		routed, replying prefix.Family
		floor            int
		required         float64
	}{
		{Floors{400, 300, 0}, both, both, 400, 800},
		{Floors{400, 300, 0}, both, 0, 400, 800},
		{Floors{400, 300, 0}, prefix.IPv4, 0, 300, 600},
		{Floors{400, 0, 220}, prefix.IPv6, prefix.IPv6, 220, 220},
		{Floors{400, 300, 0}, both, prefix.IPv4, 300, 600},
		{Floors{400, 300, 0}, both, prefix.IPv6, 400, 800},
		{Floors{All: 400}, prefix.IPv4, prefix.IPv4, 400, 800},
	} {
		s := settled(c.floors)
		if s.SetFamilies(c.routed, c.replying); s.Floor() != c.floor || math.Abs(s.Required()/c.required-1) > 0.02 {
			t.Errorf("%+v: the floor is %d, and it requires %.0f", c, s.Floor(), s.Required())
		}
	}
}

func TestReachIsStatedAgainstTheFloorsNetworkOrTheUsualSize(t *testing.T) {
	for floor, want := range map[int]float64{100: 1200, 1200: 1500} {
		if got := settled(Floors{All: floor}).Whole(); math.Abs(got/want-1) > 0.02 {
			t.Errorf("with a floor of %d the whole is %.0f", floor, got)
		}
	}
}

func TestNoSavedSizeUndoesTheFloor(t *testing.T) {
	odd := []float64{math.NaN(), math.Inf(1), math.Inf(-1), -5, 0, 500}
	for _, all := range odd {
		for _, ipv6 := range odd {
			for _, family := range []prefix.Family{0, prefix.IPv4, prefix.IPv6} {
				s := NewSize(Floors{100, 100, 100}, usualShare, Usual{All: all, IPv6: ipv6}, time.Hour)
				if s.SetFamilies(family, family); !(s.Required() >= 100 && s.Required() < 1e9) {
					t.Fatalf("with %v saved, %v of them IPv6, it requires %v", all, ipv6, s.Required())
				}
			}
		}
	}
}
