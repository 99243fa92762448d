package check

import (
	"math"
	"time"
)

// The judge states what it allows a node, and reads none of it from the product,
// which could else widen its own excuses.
const (
	// floorShare is the part of a network's live prefixes that its floor should be.
	floorShare = 4.0 / 5
	// firstStep is how long a new node may take to send its first packet.
	firstStep = 250 * time.Millisecond
	// longestStep is how long a packet may wait for a node that serves to read it.
	longestStep = 750 * time.Millisecond
	// cutOffReason is what a node must say when it refuses in a deep cut.
	cutOffReason = "cut_off"
)

// A node must refuse wherever serving on would let a window pass 15%. Attackers in a tenth are due 14.3% at a reach
// of 70%, which leaves too little room for luck. A shallow cut is slow to show, and slow to do harm.
var deepCuts = [...]struct {
	reach  float64
	notice time.Duration
}{{0.7, 40 * time.Second}, {0.6, 20 * time.Second}}

func rightFloor(live int) int { return int(math.Ceil(floorShare * float64(live))) }
