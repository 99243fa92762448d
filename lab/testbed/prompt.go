package testbed

import (
	"net"
	"slices"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/lab/network"
)

// maxSortedBytes bounds each kind of letter that the prompt queue has read and the node has
// not. It stands in for the kernel's buffers, which that queue keeps empty.
const maxSortedBytes = 4 << 20

// promptQueue has a connection's letters of polls, and wakes the node when one is due, as
// a real packet's arrival would. A letter is in the socket for a link's delay before that,
// so the queue seldom wakes only to fetch one. The connection's mutex guards it.
type promptQueue struct {
	conn        *conn
	first, last byte
	// held is sorted by the time that letters are due, and heldBytes is their size.
	held      []letter
	heldBytes int
	room      [][maxPacket]byte
	sleeper   clock.Sleeper
}

// Prompt implements peersample.Prompter.
func (c *conn) Prompt(first, last byte) (peersample.PromptQueue, error) {
	sleeper, err := clock.NewSleeper()
	if err != nil {
		return nil, err
	}
	c.prompt = &promptQueue{conn: c, first: first, last: last, sleeper: sleeper}
	return c.prompt, nil
}

// take keeps a letter, and reports true, if it is one of the queue's.
func (q *promptQueue) take(l letter) bool {
	packet := l[envelopeSize:]
	if q == nil || len(packet) < 2 || packet[1] < q.first || packet[1] > q.last {
		return false
	}
	if q.heldBytes < maxSortedBytes {
		place, _ := slices.BinarySearchFunc(q.held, l.due(), func(held letter, due time.Duration) int { return int(held.due() - due) })
		q.held = slices.Insert(q.held, place, slices.Clone(l))
		q.heldBytes += len(l)
	}
	return true
}

func (q *promptQueue) WaitBatch(packets []peersample.Packet) (int, error) {
	for {
		count, wait, err := q.read(packets)
		if count > 0 || err != nil {
			return count, err
		}
		if !q.sleeper.Sleep(wait) {
			return 0, net.ErrClosed
		}
	}
}

// read returns the letters that are due, or else how long it is until one can be.
func (q *promptQueue) read(packets []peersample.Packet) (count int, wait time.Duration, err error) {
	c := q.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	err = q.fetch(now)
	if len(q.room) < len(packets) {
		q.room = make([][maxPacket]byte, len(packets))
	}
	for count < len(packets) && len(q.held) > 0 && q.held[0].due() <= now {
		l := q.held[0]
		q.held, q.heldBytes = q.held[1:], q.heldBytes-len(l)
		if e, packet := l.open(&q.room[count]); c.admit(now, &e, packet) {
			packets[count] = peersample.Packet{Remote: e.from.AddrPort(), Local: c.local(), Data: packet}
			count++
		}
	}
	wait = c.station.Link.Delay() + network.Link{}.Delay() // the shortest trip of a letter that is yet to be sent
	if len(q.held) > 0 {
		wait = min(wait, q.held[0].due()-now)
	}
	return count, wait, err
}

// fetch empties the socket. Other letters are held for the node's next step.
func (q *promptQueue) fetch(now time.Duration) (err error) {
	c := q.conn
	for more := true; more; {
		more, err = c.receive(now, func(l letter) {
			if len(c.held) < maxSortedBytes {
				c.held = append(c.held, l...)
			}
		})
	}
	return err
}

func (q *promptQueue) WriteBatch(packets []peersample.Packet) (int, error) {
	return q.conn.WriteBatch(packets)
}

func (q *promptQueue) Close() error {
	q.sleeper.Stop()
	return nil
}
