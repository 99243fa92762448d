package driver

import (
	"net/netip"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// queues is a transport that can tell when it overflows, and keep some peers'
// packets apart. The Linux socket is one.
type queues interface {
	Inspect() (full float64)
	Separate(shapes ...udp.Shape) error
	Expect(peers []netip.AddrPort) error
	Merge() error
}

// overflow keeps a flood that fills the socket from displacing the replies that
// the node waits for (see Awaited in core and in poll), and the requests that test whether it lives.
type overflow struct {
	// queues is nil for a transport that has none.
	queues queues
	// strained is set from an overflow until the last queue is given up.
	strained bool
	hosts    []prefix.Host
	peers    []netip.AddrPort
}

// inspectSocket returns how full the socket is, from 1 on if it has overflowed.
func (l *loop) inspectSocket(now core.Instant) float64 {
	if l.overflow.queues == nil {
		return 0
	}
	full := l.overflow.queues.Inspect()
	if full < 1 {
		return full
	}
	now = l.lockLast(now)
	l.core.Overflowed(now)
	l.mu.Unlock()
	if !l.overflow.strained {
		ping := udp.Shape{Least: wire.PingSize, Most: wire.PingSize, Second: byte(wire.Ping)}
		challenge := udp.Shape{Least: wire.LeastChallenge, Most: wire.ChallengeSize, Second: byte(wire.Challenge)}
		if err := l.overflow.queues.Separate(ping, challenge); err != nil {
			l.TransportErrors.Add(1)
		}
	}
	l.overflow.strained = true
	return full
}

// expectReplies must come before the requests are sent.
func (l *loop) expectReplies() {
	s := &l.overflow
	l.mu.Lock()
	s.hosts, s.strained = l.core.Awaited(s.hosts[:0]), l.core.Strained()
	if s.strained && l.polls != nil {
		s.hosts = l.polls.Awaited(s.hosts, exchange.MaxAwaited-len(s.hosts))
	}
	l.mu.Unlock()
	if !s.strained {
		if err := s.queues.Merge(); err != nil {
			l.TransportErrors.Add(1)
		}
		return
	}
	s.peers = s.peers[:0]
	for _, host := range s.hosts {
		s.peers = append(s.peers, host.AddrPort())
	}
	// A peer that gets no queue, as when descriptors run out, shares the common one.
	if err := s.queues.Expect(s.peers); err != nil {
		l.TransportErrors.Add(1)
	}
}
