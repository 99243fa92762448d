// Package testnet is the network in memory on which tests run real nodes. It has their sockets, and the packets
// on the way to them. Whoever makes a network gives it a route, which decides the fate of each packet.
package testnet

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tessellate/peersample"
)

// Network is a set of ports. Mu guards it, and them.
type Network struct {
	Mu    sync.Mutex
	Ports map[netip.AddrPort]*Port
	route func(from *Port, packet peersample.Packet)
}

// New returns a network that calls route, with Mu held, for each packet that is written. The route may not keep its Data.
func New(route func(from *Port, packet peersample.Packet)) *Network {
	return &Network{Ports: map[netip.AddrPort]*Port{}, route: route}
}

// StockRoom is how many full-size packets a stock Linux socket holds.
const StockRoom = 184

// Listen opens a port.
func (m *Network) Listen(addr netip.AddrPort) *Port {
	m.Mu.Lock()
	defer m.Mu.Unlock()
	m.Ports[addr] = &Port{Net: m, Addr: addr, Room: StockRoom}
	return m.Ports[addr]
}

// Port is a socket, and a peersample.Transport.
type Port struct {
	Net  *Network
	Addr netip.AddrPort
	// Queue has the packets that have arrived. Overflow counts those that found Room of them there.
	Queue          []peersample.Packet
	Room, Overflow int
	// Admit, if set, is the router before the socket. It sees each packet as that arrives.
	Admit func(at time.Time, packet *peersample.Packet) bool
	// Mapped shows IPv4 addresses as IPv6, as a dual-stack socket does.
	Mapped bool
	// Blind does not say where a packet was sent to.
	Blind bool
	// Frozen, if set, stops the node's loop until it is closed.
	Frozen chan struct{}

	// flying has the packets that are on their way, in the order of their arrival.
	flying []flight
}

type flight struct {
	arrival time.Time
	packet  peersample.Packet
}

// Post has a copy of a packet arrive after a delay. That needs no timer, since a node polls its socket. The caller holds Mu.
func (p *Port) Post(packet peersample.Packet, delay time.Duration) {
	packet.Data = bytes.Clone(packet.Data)
	f, place := flight{time.Now().Add(delay), packet}, len(p.flying)
	for place > 0 && p.flying[place-1].arrival.After(f.arrival) {
		place--
	}
	p.flying = slices.Insert(p.flying, place, f)
	p.land()
}

// land queues the packets that have arrived.
func (p *Port) land() {
	for now := time.Now(); len(p.flying) > 0 && !p.flying[0].arrival.After(now); p.flying = p.flying[1:] {
		switch f := &p.flying[0]; {
		case p.Admit != nil && !p.Admit(f.arrival, &f.packet):
		case len(p.Queue) == p.Room:
			p.Overflow++
		default:
			p.Queue = append(p.Queue, f.packet)
		}
	}
}

// ReadBatch implements peersample.Transport.
func (p *Port) ReadBatch(packets []peersample.Packet) (int, error) {
	p.Net.Mu.Lock()
	defer p.Net.Mu.Unlock()
	if frozen := p.Frozen; frozen != nil {
		p.Frozen = nil
		p.Net.Mu.Unlock()
		<-frozen
		p.Net.Mu.Lock()
	}
	p.land()
	n := copy(packets, p.Queue)
	p.Queue = p.Queue[n:]
	for i := 0; i < n && p.Blind; i++ {
		packets[i].Local = netip.AddrPort{}
	}
	for i := 0; i < n && p.Mapped; i++ {
		packets[i].Remote, packets[i].Local = AsIPv6(packets[i].Remote), AsIPv6(packets[i].Local)
	}
	return n, nil
}

// WriteBatch implements peersample.Transport.
func (p *Port) WriteBatch(packets []peersample.Packet) (int, error) {
	p.Net.Mu.Lock()
	defer p.Net.Mu.Unlock()
	for _, packet := range packets {
		p.Net.route(p, packet)
	}
	return len(packets), nil
}

// LocalAddr implements peersample.Transport.
func (p *Port) LocalAddr() netip.AddrPort { return p.Addr }

// Close implements peersample.Transport. It leaves a later port at the same address alone.
func (p *Port) Close() error {
	p.Net.Mu.Lock()
	defer p.Net.Mu.Unlock()
	if p.Net.Ports[p.Addr] == p {
		delete(p.Net.Ports, p.Addr)
	}
	return nil
}

// AsIPv6 returns an address as a dual-stack socket shows it.
func AsIPv6(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(a.Addr().As16()), a.Port())
}

// Secrets returns the secrets that follow from a seed, for a driver.Replay.
func Secrets(seed [32]byte) func() [32]byte {
	source := rand.NewChaCha8(seed)
	return func() (secret [32]byte) {
		_, _ = source.Read(secret[:]) // it never fails
		return secret
	}
}
