package poll

import "time"

// durationBounds are in milliseconds. One lies just under the default timeout and the next just over it, so that polls which time out stand apart.
var durationBounds = [...]time.Duration{10, 25, 50, 100, 150, 200, 250, 300, 400, 500, 690, 750, 1000, 2000, 3100}

// Durations is a histogram of how long polls were open, however they ended.
type Durations struct {
	Count uint64
	Sum   time.Duration

	within [len(durationBounds)]uint64
}

func (d *Durations) add(took time.Duration) {
	d.Count++
	d.Sum += took
	for i, bound := range durationBounds {
		if took <= bound*time.Millisecond {
			d.within[i]++
		}
	}
}

// Buckets returns how many polls took at most so many seconds.
func (d Durations) Buckets() map[float64]uint64 {
	buckets := make(map[float64]uint64, len(durationBounds))
	for i, bound := range durationBounds {
		buckets[(bound * time.Millisecond).Seconds()] = d.within[i]
	}
	return buckets
}
