package exchange

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// stated is what the node says of itself in its Answers.
type stated struct {
	// epoch is the date, as of the start, at which the node's clock was zero. No later step of the date moves it.
	epoch time.Duration
	terms wire.Terms
	size  uint16
}

// StateSize says on what terms the node counts prefixes, and the most that it has seen hold. A challenger is told that
// size only if it counts alike and knows of no later loss. So the sizes in the node's own Replies all meet its terms.
func (x *Exchange) StateSize(terms wire.Terms, prefixes int) {
	x.stated.terms, x.stated.size = terms, uint16(min(prefixes, math.MaxUint16))
}

// Clock returns what the node states for a time, as the Clock of wire.Facts.
func (x *Exchange) Clock(at time.Duration) uint32 {
	return uint32((x.stated.epoch + at) / (time.Second / wire.ClockTicks))
}

func (x *Exchange) factsFor(challenge *wire.Packet) (facts wire.Facts) {
	if challenge.Flags&wire.WantsFacts == 0 {
		return facts
	}
	if facts.Clock = x.Clock(x.now); challenge.Terms.Unit == x.stated.terms.Unit && challenge.Terms.ShrunkAt <= x.stated.terms.ShrunkAt {
		facts.Size = x.stated.size
	}
	return facts
}
