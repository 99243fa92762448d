package main

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// maxAge is how long a handshake vouches for a peer.
const maxAge = 30 * time.Second

// An identity is what a sample must name exactly.
type identity struct {
	id   [32]byte
	addr netip.AddrPort
}

// A sample is a peer as a system returned it.
type sample struct {
	identity
	// age is the time since the challenge, by the system's own word.
	age time.Duration
}

// A tally counts one node's work so far.
type tally struct {
	packets, bytes        int64
	samples, hostile, bad int64
}

// A meter watches one node from outside: at its socket and at its client.
type meter struct {
	layout *layout
	epoch  time.Time

	packets, bytes atomic.Int64
	// heard holds, for each node, the time after epoch of its last packet, or zero.
	heard []atomic.Int64

	mu         sync.Mutex
	counts     tally
	badExample string
}

func newMeter(l *layout) *meter {
	return &meter{layout: l, epoch: time.Now(), heard: make([]atomic.Int64, len(l.addrs))}
}

func (m *meter) sent(payload int) {
	m.packets.Add(1)
	m.bytes.Add(int64(payload))
}

func (m *meter) received(from netip.AddrPort, now time.Time) {
	if node, ok := m.layout.find(from.Addr()); ok {
		m.heard[node].Store(int64(now.Sub(m.epoch)))
	}
}

// judge checks a round against who really lives at each address, and what the socket saw.
func (m *meter) judge(round []sample, roster []identity, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range round {
		node, known := m.layout.find(s.addr.Addr())
		heard := time.Duration(m.heard[node].Load())
		var fault string
		switch {
		case !known || roster[node] != s.identity:
			fault = "is not that node"
		case s.age > maxAge:
			fault = "was verified too long ago"
		case heard == 0 || now.Sub(m.epoch)-heard > maxAge:
			fault = "has sent nothing lately"
		default:
			m.counts.samples++
			if node >= m.layout.honest {
				m.counts.hostile++
			}
			continue
		}
		m.counts.bad++
		m.badExample = fmt.Sprintf("%x at %s %s", s.id[:4], s.addr, fault)
	}
}

func (m *meter) read() (t tally, badExample string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t = m.counts
	t.packets, t.bytes = m.packets.Load(), m.bytes.Load()
	return t, m.badExample
}
