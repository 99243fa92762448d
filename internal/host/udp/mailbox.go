package udp

import (
	"bytes"
	"net"
)

// mailboxSize is how many packets may wait: as many as a driver reads in a step or two.
const mailboxSize = 1024

// Mailbox is a Prompt in memory, for packets that someone else has read.
type Mailbox struct {
	packets chan Packet
	closed  chan struct{}
	write   func([]Packet) (int, error)
}

// NewMailbox returns an empty mailbox whose WriteBatch is write.
func NewMailbox(write func([]Packet) (int, error)) *Mailbox {
	return &Mailbox{packets: make(chan Packet, mailboxSize), closed: make(chan struct{}), write: write}
}

// Put adds a copy of a packet, and reports whether there was room. It never waits.
func (m *Mailbox) Put(p Packet) bool {
	p.Data = bytes.Clone(p.Data)
	select {
	case m.packets <- p:
		return true
	default:
		return false
	}
}

// WaitBatch implements Prompt.
func (m *Mailbox) WaitBatch(packets []Packet) (int, error) {
	select {
	case packets[0] = <-m.packets:
	case <-m.closed:
		return 0, net.ErrClosed
	}
	count := min(len(packets), 1+len(m.packets))
	for i := 1; i < count; i++ {
		packets[i] = <-m.packets
	}
	return count, nil
}

// WriteBatch implements Prompt.
func (m *Mailbox) WriteBatch(packets []Packet) (int, error) { return m.write(packets) }

// Close implements Prompt. Call it once.
func (m *Mailbox) Close() error {
	close(m.closed)
	return nil
}
