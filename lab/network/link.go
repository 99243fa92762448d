// Package network models the links between emulated nodes: delay, loss, splits
// and NAT. The simulator and the testbed share it, so that they can differ only
// in what runs on top. It reads no clock and draws no random numbers.
package network

import (
	"math"
	"time"
)

const (
	// MinDelay is the least time that any packet takes, one way.
	MinDelay = 2 * fastest * time.Millisecond

	// A packet takes the sum of its two ends' delays, in milliseconds.
	fastest     = 5
	slowest     = 75  // round trips of 20 to 300 ms
	slowestPoor = 425 // up to 1 s with an ordinary peer

	lossScale = math.MaxUint16
)

// Link is all that the model knows about one end of a path. The zero Link is
// an attacker's: the fastest, lossless, and untouched by faults.
type Link struct {
	// Faults has bit i set if the scenario's fault i picked this node.
	Faults uint32
	// DelayMS is this end's part of a one-way trip; 0 marks an attacker.
	DelayMS uint16
	// Loss is the chance of losing a packet, in 65,535ths.
	Loss uint16
	// Place is that of the node's prefix in the order in which prefixes are
	// hidden, from 0 up to Places.
	Place uint8
}

// Places is how finely a share of the prefixes can be hidden.
const Places = 200

// NewLink returns an honest node's link. Its rank, from 0 to 1, places its
// delay between the fastest and the slowest of its class.
func NewLink(rank, loss float64, poor bool) Link {
	low, high := float64(fastest), float64(slowest)
	if poor {
		low, high = slowest, slowestPoor
	}
	return Link{DelayMS: uint16(math.Round(low + rank*(high-low))), Loss: uint16(math.Round(loss * lossScale))}
}

// Attacker reports whether the link is an attacker's.
func (l Link) Attacker() bool { return l.DelayMS == 0 }

// Delay returns this end's part of a one-way trip.
func (l Link) Delay() time.Duration { return time.Duration(max(l.DelayMS, fastest)) * time.Millisecond }

// Poor reports whether the link is one of the much worse ones.
func (l Link) Poor() bool { return l.DelayMS > slowest }
