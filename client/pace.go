package client

import (
	"math"
	"sync"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
)

// The daemon sends one event of a paced stream for each that the client has asked for, so that none is
// drawn for a reader that is busy. But a far daemon hears of that late. For a reader that keeps up, the
// client therefore asks for as many events as fall due in a round trip. A slow one gets one at a time.

const (
	// A daemon is near if the round trip takes less than nearTrip, or than an interval divided by nearPart.
	nearTrip, nearPart = 2 * time.Millisecond, 8
	// The round trip is measured again while events come late, and now and then while the daemon seems far.
	measureWhileLate, measureWhileFar = time.Second, 10 * time.Second
)

// pace asks for the events of one of the daemon's streams. It is safe for concurrent use.
type pace struct {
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
	pace  *pace
	place uint64
}

// start follows the request, which asks for the first event. The upgrade took trip. If remote is false
// a long one is more likely a busy machine, so the reader must first show that it keeps up.
func (p *pace) start(trip time.Duration, remote bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trips, p.measuredAt, p.asked = [2]time.Duration{trip, trip}, clock.Now(), 1
	if p.trip() > 0 {
		p.remeasure()
	}
	if remote {
		p.askUpTo(p.window())
	}
}

func (p *pace) remeasure() {
	p.measuring, p.late = true, false
	p.measure()
}

// measured takes a round trip, or zero if the measurement has failed.
func (p *pace) measured(trip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.measuring, p.measuredAt = false, clock.Now()
	if trip > 0 {
		p.trips = [2]time.Duration{p.trips[1], trip}
	}
}

// trip returns the round trip with a margin, or zero if the daemon is near.
func (p *pace) trip() time.Duration {
	trip := min(p.trips[0], p.trips[1], peersample.MaxAhead)
	if trip < max(nearTrip, p.interval/nearPart) {
		return 0
	}
	return trip + trip/4
}

// distance is trip, for callers that do not hold the lock.
func (p *pace) distance() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.trip()
}

// window returns how many events a reader that keeps up must have asked for, to lose none.
func (p *pace) window() uint64 {
	underWay := float64(p.trip()) / float64(p.interval)
	together := max(1, float64(p.overlap)/float64(p.interval))
	return 1 + uint64(math.Ceil(underWay+(together-1)*min(underWay, 1)))
}

// arrived notes an event.
func (p *pace) arrived(number uint64) turn {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.late = p.late || number > p.number+1
	p.came, p.number = p.came+1, number
	return turn{pace: p, place: p.came}
}

// use says that the reader gets an event. It gets all of them in order, or the stream ends.
func (t turn) use() {
	p := t.pace
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used = t.place
}

// end returns how many rounds the daemon has yet to be told of, as its stream ends. Any
// that was asked for may be on its way. To report one too many costs only draws.
func (p *pace) end() (dropped int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int(p.asked - p.used)
}

// done says that the reader has finished with an event and all before it, and whether that was in time for the next.
func (t turn) done(keptUp bool) {
	p := t.pace
	p.mu.Lock()
	defer p.mu.Unlock()
	window := uint64(1)
	if keptUp {
		window = p.window()
	} else {
		p.late = false // that is the reader's doing
	}
	p.askUpTo(t.place + window)
	if age := clock.Now() - p.measuredAt; !p.measuring && (p.late && age > measureWhileLate || p.trip() > 0 && age > measureWhileFar) {
		p.remeasure()
	}
}

func (p *pace) askUpTo(place uint64) {
	if place > p.asked {
		p.ask(int(place - p.asked))
		p.asked = place
	}
}
