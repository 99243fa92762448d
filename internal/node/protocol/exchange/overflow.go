package exchange

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// overflowTime is how long after an overflow another is expected.
	overflowTime = 30 * time.Second
	// MaxAwaited bounds what Awaited returns. It is enough for a first view.
	MaxAwaited = 512
)

// A full socket drops what comes last, and attackers answer first. So a flood that
// fills it between two steps leaves a node only hostile replies, and makes it refuse.
// No rule about packets can help, since attackers can send any packet, even a valid
// reply again and again. So the driver gives each peer that the node has asked a queue
// of its own. To fill one, they must know the peer and forge its address.

// Overflowed notes that the socket was found full.
func (x *Exchange) Overflowed() {
	x.Counters.Overflows++
	x.overflowEnds = x.now + overflowTime
}

// Overflowing reports whether the socket has overflowed lately.
func (x *Exchange) Overflowing() bool { return x.now < x.overflowEnds }

// Awaited appends the peers whose replies must get past a full socket: none,
// unless it is overflowing. A peer may be named twice.
func (x *Exchange) Awaited(hosts []prefix.Host) []prefix.Host {
	if !x.Overflowing() {
		return hosts
	}
	full := len(hosts) + MaxAwaited
	for i := range x.requests.open {
		r := &x.requests.open[i]
		if !r.answered && len(hosts) < full {
			hosts = append(hosts, r.To)
		}
	}
	return hosts
}
