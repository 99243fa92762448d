package reach

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A network shrinks by the timer's steps and by accepted losses, and now and then its serials start afresh.
func TestNewKeysNeitherReviveASizeNorLowerOne(t *testing.T) {
	for seed := range uint64(200) {
		random, live := rand.New(rand.NewPCG(seed, 88)), 10_000.0
		file := Floors{All: 8, Confirmed: launch, Serial: 1}
		size := NewSize(file, FloorShare, Usual{}, 0)
		take := func(f Floors, restarts bool) {
			if restarts {
				size = NewSize(Floors{All: f.All}, FloorShare, size.Lasting(), time.Minute)
			}
			size.SetWallClock(file.Confirmed)
			size.SetFloors(f)
		}
		for range 30 {
			size.kept.add(Seen{live, file.word()}, file.Confirmed.Unix())
			take(file, false)
			before := file
			file.Serial, file.Confirmed = file.Serial+1, file.Confirmed.AddDate(0, 0, 1)
			switch random.IntN(5) {
			case 0:
				live, file.ShrunkAt = 0.9*live, file.Serial
			case 1:
				// A first file, or a change of keys after a thief has used up the serials.
				file.Serial, file.ShrunkAt = min(1+random.Int64N(2), max(before.Serial-1, 1)), 0
			default:
				live *= 0.98
			}
			want := live
			if file.ShrunkAt > before.ShrunkAt {
				want = 0
			}
			// A change of keys with serial 2 may count for a step.
			if take(file, random.IntN(2) == 0); size.Usual() > 1.001*want || size.Usual() < 0.979*want {
				t.Fatalf("seed %d: from %+v to %+v the size is %.0f, and not %.0f", seed, before, file, size.Usual(), want)
			}
			live = max(size.Usual(), 0.98*live)
		}
	}
}

func TestAnOlderFileOfTheSameSeriesSettlesNoSize(t *testing.T) {
	first, cure := Floors{All: 80, Confirmed: launch, Serial: 1}, Floors{All: 40, Confirmed: launch.Add(time.Hour), Serial: 3, ShrunkAt: 3}
	size := NewSize(cure, FloorShare, Usual{Sizes: []Seen{{100, first.word()}, {50, cure.word()}}}, 0)
	size.SetWallClock(cure.Confirmed)
	size.SetFloors(first)
	if size.SetFloors(cure); size.Usual() != 50 {
		t.Errorf("the size is %.0f", size.Usual())
	}
}

func TestOnlyALowerStatedCapVoidsTheSizes(t *testing.T) {
	for limit, want := range map[float64]float64{0: 100, 2: 100, 3: 100, 1.1: 0} {
		size := NewSize(Floors{All: 8}, FloorShare, Usual{Sizes: []Seen{{Prefixes: 100}}}, 0)
		size.SetCap(2)
		size = NewSize(Floors{All: 8}, FloorShare, size.Lasting(), time.Minute)
		if size.SetCap(limit); size.Usual() != want {
			t.Errorf("under a cap of %v the size is %v", limit, size.Usual())
		}
	}
}
