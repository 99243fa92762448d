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

func rightFloor(live int) int { return int(math.Ceil(floorShare * float64(live))) }
