package exchange

import "time"

// A node tells how full its host's cores are from how late its own steps begin, which no peer can fake.
const (
	// A timer may be usualLate on an idle host. A node that has waited starvedAfter is on a full one.
	usualLate    = 10 * time.Millisecond
	starvedAfter = 100 * time.Millisecond
	// Some steps are prompt on a full host too, so a long wait is forgotten only over regainTime.
	regainTime = 4 * time.Second
)

// load has how late the latest step was, and how full the cores seemed at that time, from 0 to 1.
type load struct {
	late, at time.Duration
	full     float64
}

func (l *load) starved() bool { return l.late >= starvedAfter }

// SetLate says how long after it was due the coming step has begun.
func (x *Exchange) SetLate(late time.Duration) {
	l := &x.requests.load
	remembered := l.full - float64(x.now-l.at)/float64(regainTime)
	seen := float64(late-usualLate) / float64(starvedAfter-usualLate)
	*l = load{late: max(late, 0), at: x.now, full: min(max(remembered, seen, 0), 1)}
}

// Spare returns how much room the host's cores seem to have for work that can wait, from 0 to 1.
func (x *Exchange) Spare() float64 { return 1 - x.requests.full }
