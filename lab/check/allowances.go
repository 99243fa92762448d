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
	// A node must refuse within deepNotice under deepShare of its requirement, and within steepNotice
	// under steepShare. That holds for 50,000 at the usual draws, if nearly all of each memory answers.
	deepShare, deepNotice   = 0.87, 40 * time.Second
	steepShare, steepNotice = 0.75, 20 * time.Second
	// cutOffReason is what a node must say when it refuses in a deep cut.
	cutOffReason = "cut_off"
)

func rightFloor(live int) int { return int(math.Ceil(floorShare * float64(live))) }
