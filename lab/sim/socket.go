package sim

import (
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// socketPackets is about what Linux's default limit lets a socket hold.
const socketPackets = 512

// strainable is a Node that has the replies it waits for kept apart when its
// socket overflows. *core.Core is one.
type strainable interface {
	Overflowed(now core.Instant)
	Awaited(hosts []prefix.Host) []prefix.Host
}

// socket holds the packets that a process has not had time to read. When a queue
// is full it drops new ones, as the kernel does.
type socket struct {
	// checks holds the pings and challenges, if separated is set.
	common, checks, apart queue
	// lines counts the packets in apart from each awaited peer.
	lines                 map[prefix.Host]int
	overflowed, separated bool
}

type queue struct {
	letters letter
	count   int
}

func (s *socket) empty() bool { return s.common.count+s.checks.count+s.apart.count == 0 }

// admit returns the queue that has room for a packet, and counts it there, or returns nil.
func (s *socket) admit(from prefix.Host, packet []byte) *queue {
	q := &s.common
	if kind := wire.KindOf(packet); s.separated && (kind == wire.Ping || kind == wire.Challenge) {
		q = &s.checks
	}
	switch held, awaited := s.lines[from]; {
	case awaited && held == socketPackets:
		return nil
	case awaited:
		q, s.lines[from] = &s.apart, held+1
	case q.count == socketPackets:
		s.overflowed = true
		return nil
	}
	q.count++
	return q
}

func (s *socket) add(l letter, packet []byte) {
	if q := s.admit(l.from(), packet); q != nil {
		q.letters = append(q.letters, l...)
	}
}

func (s *socket) addPacket(e *envelope, packet []byte) {
	if q := s.admit(e.from, packet); q != nil {
		q.letters = appendLetter(q.letters, e, packet)
	}
}

// drain visits and removes the oldest letters, at most limit of them, and returns how many.
func (q *queue) drain(limit int, visit func(letter)) int {
	count := min(limit, q.count)
	for range count {
		var l letter
		l, q.letters = q.letters.cut()
		q.count--
		visit(l)
	}
	if q.count == 0 {
		q.letters = nil
	}
	return count
}

// readSocket gives the node as many waiting packets as it has time for, as the real
// driver does. Opening and closing a queue costs about as much as a packet. The
// kernel's search among the queues is not charged.
func (w *worker) readSocket(budget int) {
	st, s := w.station, &w.station.socket
	if node, ok := st.node.(strainable); ok && s.overflowed {
		node.Overflowed(st.boot + w.now)
		s.separated = true
	}
	s.overflowed, budget = false, max(budget-len(s.lines), 1)
	for _, q := range [...]*queue{&s.apart, &s.checks, &s.common} {
		budget -= q.drain(budget, w.read)
	}
}

// awaitReplies gives a queue to each peer that the node names.
func (w *worker) awaitReplies() {
	s := &w.station.socket
	node, ok := w.station.node.(strainable)
	if !ok || s.apart.count > 0 {
		return
	}
	if w.awaited = node.Awaited(w.awaited[:0]); len(w.awaited) == 0 {
		s.lines = nil
		return
	}
	s.lines = make(map[prefix.Host]int, len(w.awaited))
	for _, host := range w.awaited {
		s.lines[host] = 0
	}
}
