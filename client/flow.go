package client

import (
	"math"
	"sync"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
)

// In a paced stream the daemon sends an event only when the client has asked for one, so nothing is drawn
// for a busy reader. But a request takes time to reach a far daemon. So while the reader keeps up, the client
// asks in advance for the events of one round trip. A slow reader gets one at a time.

const (
	// A daemon is near if the round trip takes less than nearTrip, or than an interval divided by nearPart.
	nearTrip, nearPart = 2 * time.Millisecond, 8
	// The round trip is measured again while events come late, and now and then while the daemon seems far.
	measureWhileLate, measureWhileFar = time.Second, 10 * time.Second
)

// flow asks for the events of one of the daemon's streams. It is safe for concurrent use.
type flow struct {
	interval time.Duration
	// overlap is how far the daemon may hold an event back, and then send it together with later ones.
	overlap time.Duration
	// ask lets the daemon send so many more events.
	ask func(events int)
	// measure starts a measurement of the round trip, which ends in a call of measured.
	measure func()

	mu sync.Mutex
	// trips are the last two measurements. Any delay adds to one, so the shorter counts.
	trips     [2]time.Duration
	measuring bool
	// measuredAt is a reading of clock.Now.
	measuredAt time.Duration
	// came counts the events that have come, and number is the latest's.
	came, number uint64
	// used is the place of the last that the reader has had, and asked of the last that has been asked for.
	used, asked uint64
	// late says that an event has been lost since the last measurement.
	late bool
}

// turn is an event's place in its stream.
type turn struct {
	flow  *flow
	place uint64
}

// start follows the request, which asks for the first event. The upgrade took trip. If remote is false
// a long one is more likely a busy machine, so the reader must first show that it keeps up.
func (f *flow) start(trip time.Duration, remote bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trips, f.measuredAt, f.asked = [2]time.Duration{trip, trip}, clock.Now(), 1
	if f.trip() > 0 {
		f.remeasure()
	}
	if remote {
		f.askUpTo(f.window())
	}
}

func (f *flow) remeasure() {
	f.measuring, f.late = true, false
	f.measure()
}

// measured takes a round trip, or zero if the measurement has failed.
func (f *flow) measured(trip time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.measuring, f.measuredAt = false, clock.Now()
	if trip > 0 {
		f.trips = [2]time.Duration{f.trips[1], trip}
	}
}

// trip returns the round trip with a margin, or zero if the daemon is near.
func (f *flow) trip() time.Duration {
	trip := min(f.trips[0], f.trips[1], peersample.MaxAhead)
	if trip < max(nearTrip, f.interval/nearPart) {
		return 0
	}
	return trip + trip/4
}

// distance is trip, for callers that do not hold the lock.
func (f *flow) distance() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.trip()
}

// window returns how many events a reader that keeps up must have asked for, to lose none.
func (f *flow) window() uint64 {
	underWay := float64(f.trip()) / float64(f.interval)
	together := max(1, float64(f.overlap)/float64(f.interval))
	return 1 + uint64(math.Ceil(underWay+(together-1)*min(underWay, 1)))
}

// arrived notes an event.
func (f *flow) arrived(number uint64) turn {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.late = f.late || number > f.number+1
	f.came, f.number = f.came+1, number
	return turn{flow: f, place: f.came}
}

// use says that the reader gets an event. It gets all of them in order, or the stream ends.
func (t turn) use() {
	f := t.flow
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = t.place
}

// end returns how many rounds the daemon has yet to be told of, as its stream ends. Any
// that was asked for may be on its way. To report one too many costs only draws.
func (f *flow) end() (dropped int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int(f.asked - f.used)
}

// done says that the reader has finished with an event and all before it, and whether that was in time for the next.
func (t turn) done(keptUp bool) {
	f := t.flow
	f.mu.Lock()
	defer f.mu.Unlock()
	window := uint64(1)
	if keptUp {
		window = f.window()
	} else {
		f.late = false // that is the reader's doing
	}
	f.askUpTo(t.place + window)
	if age := clock.Now() - f.measuredAt; !f.measuring && (f.late && age > measureWhileLate || f.trip() > 0 && age > measureWhileFar) {
		f.remeasure()
	}
}

func (f *flow) askUpTo(place uint64) {
	if place > f.asked {
		f.ask(int(place - f.asked))
		f.asked = place
	}
}
