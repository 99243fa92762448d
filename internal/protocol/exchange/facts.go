package exchange

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// stated is what the node says of itself in its Answers.
type stated struct {
	// epoch is the date, as of the start, at which the node's clock was zero. No later step of the date moves it.
	epoch time.Duration
	unit  wire.Unit
	size  uint16
}

// StateSize says how the node counts prefixes, and the most that it has seen hold. Only a challenger that
// counts alike is told that size, and so the sizes in the node's own Replies are all in its unit.
func (x *Exchange) StateSize(unit wire.Unit, prefixes int) {
	x.stated.unit, x.stated.size = unit, uint16(min(prefixes, math.MaxUint16))
}

// Clock returns what the node states for a time, as the Clock of wire.Facts.
func (x *Exchange) Clock(at time.Duration) uint32 {
	return uint32((x.stated.epoch + at) / (time.Second / wire.ClockTicks))
}

func (x *Exchange) factsFor(challenge *wire.Packet) (facts wire.Facts) {
	if challenge.Flags&wire.WantsFacts == 0 {
		return facts
	}
	if facts.Clock = x.Clock(x.now); challenge.Unit == x.stated.unit {
		facts.Size = x.stated.size
	}
	return facts
}
