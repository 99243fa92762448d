package reach

import (
	"math"
	"slices"
	"testing"
	"time"
)

const (
	day   = 24 * time.Hour
	never = time.Duration(math.MaxInt64)
)

// A story is two weeks of one node, which counts exactly and serves whenever it meets its requirement.
type story struct {
	name string
	live func(at time.Duration) float64
	// The publishers state the floor at stated, and every day after if they have a timer. The node hears so late.
	floorBefore, floor float64
	stated, late       time.Duration
	timer, loss        bool
	restart, cut       time.Duration
}

// steps returns a size that changes at each of the times.
func steps(times []time.Duration, sizes ...float64) func(time.Duration) float64 {
	return func(at time.Duration) float64 {
		i, _ := slices.BinarySearch(times, at+1)
		return sizes[i]
	}
}

func stories() []story {
	const h, m = time.Hour, time.Minute
	type at = []time.Duration
	swing := func(t time.Duration) float64 {
		hour := (t % day).Hours()
		return 70 + 30*max(0, min(1, (hour-2)/8, (22-hour)/8))
	}
	loss := func(name string, left float64, late time.Duration) story {
		return story{name: name, live: steps(at{3 * day}, 1000, left), floorBefore: 800, floor: 0.8 * left, stated: 3*day + h, late: late, loss: true, cut: never}
	}
	return []story{
		{name: "daily swing", live: swing, floor: 56, timer: true, restart: 10 * h, cut: never},
		{name: "peak after a restart", live: steps(at{210 * m, 285 * m}, 30, 43, 30), floor: 24, timer: true, restart: 205 * m, cut: never},
		{name: "tenfold crowd", live: steps(at{10 * m, 22 * m}, 70, 700, 70), floor: 56, timer: true, cut: never},
		{name: "tenfold crowd, no timer", live: steps(at{10 * m, 22 * m}, 70, 700, 70), floor: 56, cut: never},
		loss("loss of 40%", 600, 0), loss("loss of 70%", 300, 0), loss("loss of 90%", 100, 0),
		loss("loss of 40%, heard 47 h late", 600, 47*h), loss("loss of 40%, heard 8 days late", 600, 8*day),
		{name: "doubles, cut on day 5", live: steps(at{h, 5 * day}, 500, 1000, 550), floor: 400, loss: true, cut: 5 * day},
		{name: "doubles, cut after 36 h", live: steps(at{h, 36 * h}, 500, 1000, 550), floor: 400, loss: true, cut: 36 * h},
	}
}

// A moment is what a rule goes by. Age is that of the publishers' latest statement.
type moment struct {
	story
	age              time.Duration
	usual, seenSince float64
}

// wrongHours returns how long the node serves in the cut, or else refuses though it has the right floor.
func (s story) wrongHours(backstop func(moment) float64) float64 {
	const step = 10 * time.Second
	size, wrong := NewSize(Floors{}, FloorShare, Usual{}, 0), time.Duration(0)
	now := moment{story: s, age: never}
	var spanBegan time.Duration
	for at := time.Duration(0); at < 14*day; at += step {
		floor, heard := s.floorBefore, at >= s.stated+s.late
		if heard {
			age := at - s.stated
			if s.timer {
				age %= day
			}
			if age < now.age {
				now.seenSince = 0
			}
			floor, now.age = s.floor, age
		}
		if at == s.restart {
			size = NewSize(Floors{}, FloorShare, size.Lasting(), 0)
		}
		now.usual = size.Usual()
		serves := s.live(at) >= max(floor, FloorShare*backstop(now))
		if serves {
			if size.see(step, s.live(at)); size.present == 0 {
				if at-spanBegan <= now.age {
					now.seenSince = max(now.seenSince, slices.Min(size.means[:]))
				}
				spanBegan = at
			}
			now.seenSince = min(now.seenSince, size.Usual())
		}
		if heard && serves == (at >= s.cut) {
			wrong += step
		}
	}
	return wrong.Hours()
}

func TestModelOfRulesForTheUsualSize(t *testing.T) {
	unless := func(off bool, size float64) float64 {
		if off {
			return 0
		}
		return size
	}
	rules := []func(moment) float64{
		func(m moment) float64 { return m.usual },
		func(m moment) float64 { return unless(m.loss && m.age < 7*day, m.usual) },
		func(m moment) float64 { return unless(m.age != never, m.usual) },
		func(m moment) float64 { return unless(m.age < 2*day, m.usual) },
		func(m moment) float64 { return unless(m.age < 2*day, m.seenSince) },
	}
	t.Log("wrong hours with: no statement; a ceiling for a week after a loss; a standing ceiling; two days; two days, then sizes seen since")
	for _, s := range stories() {
		var hours []float64
		for _, rule := range rules {
			hours = append(hours, s.wrongHours(rule))
		}
		t.Logf("%-32s %4.0f", s.name, hours)
		if hours[4] > min(hours[1], hours[3]) {
			t.Errorf("%s: the last rule does worse than the week's ceiling or the two days alone", s.name)
		}
	}
}
