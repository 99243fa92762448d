package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// strainTime is how long after an overflow another is expected.
	strainTime = 30 * time.Second
	// MaxAwaited bounds what Awaited returns. It is enough for every slot to be refilled at once.
	MaxAwaited = 512
)

// A full socket drops what comes last, and attackers answer first. So a flood that
// fills it between two steps leaves a node only hostile replies, and makes it refuse.
// No rule about packets can help, since attackers can send any packet, even a valid
// reply again and again. So the driver gives each peer that the node has asked a queue
// of its own. To fill one, they must know the peer and forge its address.

// Overflowed tells the node that its socket was found full.
func (c *Core) Overflowed(now Instant) {
	c.counters.Overflows++
	c.strainEnds = now + strainTime
}

// Strained reports whether the socket has overflowed lately.
func (c *Core) Strained() bool { return c.now < c.strainEnds }

// Awaited appends the peers whose replies must get past a full socket: none, unless
// the node is strained. A peer may be named twice.
func (c *Core) Awaited(hosts []prefix.Host) []prefix.Host {
	if !c.Strained() {
		return hosts
	}
	for i, room := 0, MaxAwaited; i < len(c.requests) && room > 0; i++ {
		if r := &c.requests[i]; !r.answered {
			hosts, room = append(hosts, r.to), room-1
		}
	}
	return hosts
}
