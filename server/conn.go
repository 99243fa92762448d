package server

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/api/rawconn"
)

// conn is a client's connection.
type conn struct {
	rawconn.Conn
	occupant
	room    *room
	arrived time.Time
	opened  time.Time
	closed  atomic.Bool
	// late says that the connection waited long at the door, until its first call has seen that.
	late atomic.Bool
	// asked says that a request has come whole, up to its body.
	asked atomic.Bool
	// process names the client's process, or over TCP its host.
	process string

	// handled counts the bytes that net/http has read and come back from, and written those that were sent.
	handled, written atomic.Uint64
	writing          sync.RWMutex
	// overdrawn has the few connections that are read while a write waits. overdraws says that this may be one.
	overdrawn *room
	overdraws atomic.Bool

	marking sync.Mutex
	// busy counts the calls that wait for something other than the client.
	busy int
	// idle, unless it is nil, closes a connection that has had no call for long.
	idle *time.Timer
}

type connKey struct{}

// Read takes no more from a client until the work that it has caused has begun. HTTP/2 would otherwise pile up
// calls that no room has yet seen. It would also pile up answers for a client that takes none, so only a few
// connections are read while a write waits. Some must be, for a client that sends all its calls before it reads.
func (c *conn) Read(p []byte) (int, error) {
	c.handled.Store(c.Received())
	runtime.Gosched()
	for c.isWriting() && !c.overdraw() {
		time.Sleep(c.overdrawn.patience / 4)
	}
	return c.Conn.Read(p)
}

func (c *conn) isWriting() bool {
	free := c.writing.TryRLock()
	if free {
		c.writing.RUnlock()
	}
	return !free
}

// overdraw reports whether the connection has a place among the overdrawn. It keeps that until the write ends.
func (c *conn) overdraw() bool {
	if !c.overdrawn.enter(&c.occupant) {
		return false
	}
	c.overdraws.Store(true)
	if !c.isWriting() {
		c.overdrawn.leave(&c.occupant)
	}
	return true
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	n, err := c.Conn.Write(p)
	c.writing.Unlock()
	c.written.Add(uint64(n))
	if c.overdraws.Swap(false) {
		c.overdrawn.leave(&c.occupant)
	}
	return n, err
}

func (c *conn) Close() error {
	c.closed.Store(true)
	c.setIdle(false)
	c.room.leave(&c.occupant)
	return c.Conn.Close()
}

// setIdle stands in for net/http's IdleTimeout. That starts its timer anew when an HTTP/2
// connection ends with a call open, and so keeps all the connection's memory for as long.
func (c *conn) setIdle(idle bool) {
	c.marking.Lock()
	defer c.marking.Unlock()
	if c.idle != nil {
		c.idle.Stop()
		c.idle = nil
	}
	if idle && !c.closed.Load() {
		c.idle = time.AfterFunc(idleTimeout, func() { _ = c.Close() }) // its client calls again
	}
}

// unheard reports whether the server has yet to get to what may be the connection's first request.
// However long that has been, it is not the client that is slow.
func (c *conn) unheard() bool {
	return !c.asked.Load() && c.written.Load() == 0 && c.handled.Load() < c.Arrived()
}

// mark changes the count of busy calls. The connection waits for its client only while it has none.
func (c *conn) mark(busy int, waitingSince int64) {
	c.marking.Lock()
	defer c.marking.Unlock()
	if c.busy += busy; c.busy > 0 {
		waitingSince = 0
	}
	c.waitingSince.Store(waitingSince)
}

func hostOf(socket net.Conn) string {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String()) // nameless clients count as one
	return host
}
