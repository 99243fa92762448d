//go:build linux

package world

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Polls is the other nodes' end of a daemon's polls, which the world leaves to its user. Only its Queue is safe for concurrent use.
type Polls struct {
	// Queue has the packets of polls that the daemon sends to any node, and writes from any.
	Queue   *Queue
	Network *wire.Network
	Daemon  prefix.Host

	callers *seal.Caller
}

// PollsEnd is of use only if Options.Seated is set.
func (w *world) PollsEnd() Polls {
	return Polls{Queue: w.polls, Network: w.network, Daemon: w.daemon, callers: seal.NewCaller(w.network)}
}

// pollTick is how often a world reads while it plays polls, whose round trips that lengthens.
const pollTick = time.Millisecond

// Queue has the packets of polls that the world has read, and shares its socket for writing.
type Queue struct {
	packets chan udp.Packet
	closed  chan struct{}
	writing sync.Mutex
	socket  *udp.Socket
	// met has the sessions that callers have agreed, each until its next handshake.
	met sync.Map
	// rekeyed has the fake of each attacker that has been met.
	rekeyed sync.Map
	// id is the daemon's, once it has answered.
	id atomic.Pointer[sign.Key]
}

func newQueue(socket *udp.Socket) *Queue {
	const room = 1024
	q := &Queue{packets: make(chan udp.Packet, room), closed: make(chan struct{}), socket: socket}
	q.id.Store(new(sign.Key))
	return q
}

// put loses a packet that finds no room.
func (q *Queue) put(p udp.Packet) {
	p.Data = bytes.Clone(p.Data)
	select {
	case q.packets <- p:
	default:
	}
}

// WaitBatch waits for one packet, or for Close.
func (q *Queue) WaitBatch(packets []udp.Packet) (int, error) {
	select {
	case packets[0] = <-q.packets:
		return 1, nil
	case <-q.closed:
		return 0, net.ErrClosed
	}
}

// WriteBatch may be called from any goroutine.
func (q *Queue) WriteBatch(packets []udp.Packet) (int, error) {
	q.writing.Lock()
	defer q.writing.Unlock()
	return q.socket.WriteBatch(packets)
}

// Close ends all waits.
func (q *Queue) Close() { close(q.closed) }
