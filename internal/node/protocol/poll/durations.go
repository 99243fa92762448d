package poll

import "time"

// durationBounds are in seconds. One lies just under the default timeout and the next just over it, so that polls which time out stand apart.
var durationBounds = [...]float64{0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.69, 0.75, 1, 2, 3.1}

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
		if took.Seconds() <= bound {
			d.within[i]++
		}
	}
}

// Buckets returns how many polls took at most so many seconds.
func (d Durations) Buckets() map[float64]uint64 {
	buckets := make(map[float64]uint64, len(durationBounds))
	for i, bound := range durationBounds {
		buckets[bound] = d.within[i]
	}
	return buckets
}
