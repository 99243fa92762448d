package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/api/rawconn"
)

// waitingPerPlace bounds the connections at a door.
const waitingPerPlace = 6

// queueTime is how often, in the long run, the door may take as many connections as the kernel's queue holds.
const queueTime = 200 * time.Millisecond

// acceptPause follows a failure to accept, as from a passing shortage of files or memory.
const acceptPause = 50 * time.Millisecond

// door is a listener that lets connections into a room. Those of a process that has most of the room wait in a line
// of their own, or they would fill the kernel's queue and make other processes' dials fail. The rest wait in the kernel.
type door struct {
	net.Listener
	room, overdrawn *room
	// admitted has what Accept is to return, and shut is closed by Close.
	admitted chan arrival
	shut     context.Context //nolint:containedctx // Accept has no arguments
	stop     context.CancelFunc
	// spots is how many connections may be in the lines.
	spots int

	mu      sync.Mutex
	waiting int
	// lines are by process, oldest first. Each has a goroutine.
	lines map[string][]*conn
}

type arrival struct {
	conn net.Conn
	err  error
}

// newDoor returns a door at which no more connections wait than there are spare files.
func newDoor(listener net.Listener, r *room, spare int) *door {
	r.reserve = r.size / 16
	d := &door{
		Listener: listener, room: r, admitted: make(chan arrival), lines: map[string][]*conn{},
		spots: min(waitingPerPlace*r.size, spare), overdrawn: newRoom(8, 4, time.Second),
	}
	d.shut, d.stop = context.WithCancel(context.Background())
	return d
}

// Accept implements net.Listener.
func (d *door) Accept() (net.Conn, error) {
	select {
	case a := <-d.admitted:
		return a.conn, a.err
	case <-d.shut.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (d *door) Close() error {
	d.stop()
	return d.Listener.Close()
}

// open takes connections until Close, and then waits until those in the lines are closed.
func (d *door) open(log *slog.Logger) {
	var ushering sync.WaitGroup
	defer ushering.Wait()
	// This rate bounds what a client that dials without end can cost. The kernel's queue is
	// emptied a whole at a time, since that client would take each single place that came free.
	var due time.Duration
	var warned time.Time
	for taken := 0; d.shut.Err() == nil; taken++ {
		if taken%maxConnections == 0 {
			now := time.Since(epoch)
			due = max(due, now-2*waitingPerPlace*queueTime) + queueTime
			time.Sleep(due - now)
		}
		socket, err := d.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			d.pass(arrival{err: err})
			return
		}
		if err != nil {
			if time.Since(warned) > time.Minute {
				warned = time.Now()
				log.Warn("cannot accept a connection, and will try again", "error", err)
			}
			time.Sleep(acceptPause)
			continue
		}
		c := &conn{Conn: rawconn.New(socket), room: d.room, overdrawn: d.overdrawn, arrived: time.Now()}
		c.conn = c
		c.process = originOf(socket)
		if d.room.heldBy(c.process) <= d.room.size/2 {
			d.letIn(c)
			continue
		}
		if isFirst := d.join(c); isFirst {
			ushering.Go(func() { d.usher(c.process) })
		}
	}
}

// join reports whether the connection begins a line. It never waits, since other processes' connections would
// wait behind it: when the lines are full, the oldest of this one's is closed.
func (d *door) join(c *conn) (isFirst bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	line, exists := d.lines[c.process]
	line = append(line, c)
	if d.waiting < d.spots {
		d.waiting++
	} else {
		_ = line[0].Close() // its client calls again
		line = line[1:]
	}
	d.lines[c.process] = line
	return !exists
}

// usher lets in a process's connections until its line is empty. It takes the oldest and the newest
// in turn: the oldest of a long line are about to give up, and the newest alone would bury the rest.
func (d *door) usher(process string) {
	newest := false
	for c := d.next(process, newest); c != nil; c = d.next(process, newest) {
		if c.HungUp() {
			_ = c.Close() // nobody is left to tell
		} else {
			d.letIn(c)
			newest = !newest
		}
	}
}

// letIn waits for a place, and hands the connection to Accept.
func (d *door) letIn(c *conn) {
	hasPlace := d.room.await(d.shut, &c.occupant, 1)
	c.opened = time.Now()
	c.late.Store(c.opened.Sub(c.arrived) > longWait)
	if !hasPlace || !d.pass(arrival{conn: c}) {
		_ = c.Close() // the server is stopping
	}
}

// next takes a connection from a line, or ends an empty one.
func (d *door) next(process string, newest bool) *conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	line := d.lines[process]
	if len(line) == 0 {
		delete(d.lines, process)
		return nil
	}
	d.waiting--
	if last := len(line) - 1; newest {
		d.lines[process] = line[:last]
		return line[last]
	}
	d.lines[process] = line[1:]
	return line[0]
}

// pass reports whether Accept took the arrival before Close.
func (d *door) pass(a arrival) bool {
	select {
	case d.admitted <- a:
		return true
	case <-d.shut.Done():
		return false
	}
}
