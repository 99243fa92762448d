package testbed

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/sign"
	"github.com/tessellate/peersample/internal/wire"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/network"
)

// maxHeld bounds the packets in flight to one node. Past it they wait in the
// real socket, and then the kernel drops them.
const maxHeld = 2048

// conn is a node's packet connection, the one part of a node process that is not
// the product's. The sender decides a packet's fate. The receiver holds it until
// it is due, which needs no timer, since the node polls anyway.
type conn struct {
	spec    *nodeSpec
	now     func() time.Duration
	carrier *carrier
	routes  *routes
	tap     *tap
	edge    *check.Edge
	station station
	nat     *network.NAT // nil for a node that has its address to itself

	held        []heldPacket
	lent, spare [][]byte
	reportAt    time.Duration
	provoked    provocations
}

type heldPacket struct {
	envelope
	data []byte
}

func newConn(spec *nodeSpec, now func() time.Duration, carrier *carrier, routes *routes, tap *tap) *conn {
	c := &conn{spec: spec, now: now, carrier: carrier, routes: routes, tap: tap, station: spec.Stations[0]}
	c.edge = check.NewEdge(networkName, true)
	if spec.Forgeries {
		c.edge.Scheme = sign.Ed25519{}
	}
	if !spec.knowsAddress() {
		c.nat = c.newRouter()
	}
	return c
}

func (c *conn) newRouter() *network.NAT {
	return network.NewNAT(c.spec.NAT, c.station.Addr, c.spec.NATTimeout)
}

// LocalAddr is the wildcard, as for a daemon with default settings.
func (c *conn) LocalAddr() netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Unspecified(), c.spec.Stations[0].Addr.Port)
}

func (c *conn) Close() error { return c.carrier.socket.Close() }

// follow takes up the new address when the host has moved the node. Its router
// forgets every mapping, as when a modem reconnects.
func (c *conn) follow() {
	node := c.tap.getTenant().node
	if node == c.station.Node {
		return
	}
	for _, s := range c.spec.Stations {
		if s.Node == node {
			c.station = s
			c.nat = c.newRouter()
		}
	}
}

func (c *conn) WriteBatch(packets []peersample.Packet) (int, error) {
	now := c.now()
	for i := range packets {
		p := &packets[i]
		e := envelope{from: c.station.Addr, to: prefix.From(p.Remote)}
		if c.nat != nil {
			e.from = c.nat.Send(now, e.to)
		}
		c.edge.Out(now, e.to, p.Data)
		via, link, honest := c.routes.find(e.to)
		if !honest {
			via = c.spec.Attackers // which drop what they do not own either
		} else {
			e.hostile = c.provoked.answeredBy(p.Data)
		}
		if delay, delivered := c.spec.Model.Fate(now, c.station.Link, link, rand.Uint64()); delivered {
			e.due = now + delay
			c.carrier.send(via, &e, p.Data)
		}
	}
	c.carrier.flush()
	return len(packets), nil
}

func (c *conn) ReadBatch(packets []peersample.Packet) (n int, err error) {
	c.follow()
	c.spare, c.lent = append(c.spare, c.lent...), c.lent[:0]
	for more := true; more && len(c.held) < maxHeld; {
		if more, err = c.carrier.receive(c.hold); err != nil {
			return 0, err
		}
	}
	now, waiting := c.now(), c.held[:0]
	var local netip.AddrPort // behind NAT, a node must learn its address
	if c.nat == nil {
		local = c.station.Addr.AddrPort()
	}
	for i := range c.held {
		h := &c.held[i]
		if h.due > now || n == len(packets) {
			waiting = append(waiting, *h)
			continue
		}
		c.lent = append(c.lent, h.data)
		if c.admit(now, h) {
			packets[n] = peersample.Packet{Remote: h.from.AddrPort(), Local: local, Data: h.data}
			n++
		}
	}
	c.held = waiting
	if now >= c.reportAt {
		c.tap.traffic.put(c.edge.Take())
		c.reportAt = now + time.Second
	}
	return n, nil
}

func (c *conn) hold(e envelope, packet []byte) {
	var buffer []byte
	if last := len(c.spare) - 1; last >= 0 {
		buffer, c.spare = c.spare[last], c.spare[:last]
	} else {
		buffer = make([]byte, 0, maxDatagram-envelopeSize)
	}
	c.held = append(c.held, heldPacket{e, append(buffer[:0], packet...)})
}

// admit reports whether a packet that is due reaches the node, and tells the host if so.
func (c *conn) admit(now time.Duration, h *heldPacket) bool {
	if c.nat == nil && h.to != c.station.Addr || c.nat != nil && !c.nat.Admit(now, h.from, h.to) {
		return false // an earlier tenant of this port, or the router's filter
	}
	if h.hostile {
		c.provoked.note(h.data)
	} else if wire.KindOf(h.data).IsGossip() {
		c.tap.honestGossip.Add(1)
	}
	if seen, ok := c.edge.In(now, h.from, h.data, h.hostile); ok {
		// An answer that cannot be reported is lost, so none is used unseen.
		return c.tap.handshakes.put(handshake{now, seen})
	}
	return true
}

// provocations are the nonces of the attackers' latest pulls. If they forged an
// honest source, the reply is their doing. Counted as honest gossip it would earn
// its receiver a larger flood, and that flood more such replies.
type provocations struct {
	nonces [256]wire.Nonce
	count  int
}

var labNetwork = wire.NewNetwork(networkName)

func nonceOf(packet []byte, kind wire.Kind) (wire.Nonce, bool) {
	if wire.KindOf(packet) != kind {
		return wire.Nonce{}, false
	}
	var p wire.Packet
	err := labNetwork.Parse(packet, &p)
	return p.Nonce, err == nil
}

func (p *provocations) note(hostile []byte) {
	if nonce, ok := nonceOf(hostile, wire.Pull); ok {
		p.nonces[p.count%len(p.nonces)] = nonce
		p.count++
	}
}

func (p *provocations) answeredBy(packet []byte) bool {
	nonce, ok := nonceOf(packet, wire.Peers)
	return ok && slices.Contains(p.nonces[:min(p.count, len(p.nonces))], nonce)
}
