package testbed

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/network"
)

const (
	// maxHeldBytes bounds the letters in flight to one node. Past it they wait in
	// the real socket or a mailbox, until that is full.
	maxHeldBytes = 512 << 10
	reportEvery  = 250 * time.Millisecond
)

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

	packer packer

	// held and due are runs of letters, and unread is the end of due.
	held, due, unread []byte
	// draining is set until the socket and the mailboxes have been read to their ends.
	draining bool
	room     [][maxPacket]byte
	// gossipBefore is the honest gossip that earlier processes got at this port.
	gossipBefore uint64
	reportAt     time.Duration
	// emptied is when the socket was last found empty.
	emptied time.Duration
}

func newConn(spec *nodeSpec, now func() time.Duration, carrier *carrier, routes *routes, tap *tap) *conn {
	c := &conn{spec: spec, now: now, carrier: carrier, routes: routes, tap: tap, station: spec.Stations[0]}
	c.edge, c.gossipBefore = check.NewEdge(networkName, true), tap.honestGossip.Load()
	tap.fromUplink.discard()
	tap.fromAttackers.discard()
	c.edge.Scheme = sign.Ed25519{}
	if !spec.knowsAddress() {
		c.nat = c.newRouter()
	}
	return c
}

func (c *conn) newRouter() *network.NAT {
	nat := network.NewNAT(c.spec.NAT, c.station.Addr, c.spec.NATTimeout)
	nat.Taken = c.station.TakenPorts
	return nat
}

// LocalAddr is the wildcard, as for a daemon with default settings.
func (c *conn) LocalAddr() netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Unspecified(), c.spec.Stations[0].Addr.Port)
}

// Capacity tells the node how many packets may gather between its steps.
func (c *conn) Capacity() int { return c.carrier.socket.Capacity() }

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
		at, link, honest := c.routes.find(e.to)
		delay, delivered := c.spec.Model.Fate(now, c.station.Link, link, rand.Uint64())
		switch e.due = now + delay; {
		case !delivered:
		case !honest && c.spec.PlainFlood: // the attackers drop what they do not own either
			c.carrier.send(c.spec.Attackers, &e, p.Data)
		case !honest:
			c.tap.toAttackers.put(c.packer.pack(&e, p.Data))
		case at.host == c.carrier.host:
			c.carrier.send(c.routes.socket(at), &e, p.Data)
		case c.spec.Gather:
			c.tap.toUplink.put(c.packer.pack(&e, p.Data))
		default:
			c.routes.links[at.host].sent.Add(1)
			c.carrier.send(c.routes.socket(at), &e, p.Data)
		}
	}
	c.carrier.flush()
	return len(packets), nil
}

func (c *conn) ReadBatch(packets []peersample.Packet) (n int, err error) {
	now := c.now()
	if len(c.unread) == 0 && !c.draining {
		c.release(now)
	}
	if len(c.room) < len(packets) {
		c.room = make([][maxPacket]byte, len(packets))
	}
	for n < len(packets) && (len(c.unread) > 0 || c.draining) {
		if len(c.unread) == 0 {
			err = c.collect(now)
			continue
		}
		var l letter
		l, c.unread = cutLetter(c.unread)
		e, packet := l.open(&c.room[n])
		var key []byte
		if end := len(packet) - len(sign.Key{}); e.keyed && end >= 0 {
			packet, key = packet[:end], packet[end:]
		}
		if c.admit(now, &e, packet, key) {
			packets[n] = peersample.Packet{Remote: e.from.AddrPort(), Local: c.local(), Data: packet}
			n++
		}
	}
	c.tap.honestGossip.Store(c.gossipBefore + c.edge.HonestGossip())
	if now >= c.reportAt {
		c.tap.traffic.put(c.edge.Take())
		c.reportAt = now + reportEvery
	}
	return n, err
}

// local is where packets seem to arrive. Behind NAT, a node must learn its address.
func (c *conn) local() netip.AddrPort {
	if c.nat != nil {
		return netip.AddrPort{}
	}
	return c.station.Addr.AddrPort()
}

// release takes out the held letters that have come due.
func (c *conn) release(now time.Duration) {
	c.follow()
	held := c.held
	c.due, c.held = c.due[:0], c.held[:0] // held shrinks in place
	eachLetter(held, func(l letter) { c.sort(now, l) })
	c.unread, c.draining = c.due, len(c.held) < maxHeldBytes
}

// collect sorts one batch from the socket, so that a flood passes through little memory.
func (c *conn) collect(now time.Duration) error {
	c.due = c.due[:0]
	more, err := c.receive(now, func(l letter) { c.sort(now, l) })
	c.unread, c.draining = c.due, more && len(c.held) < maxHeldBytes
	return err
}

// receive reads one batch from the socket and from each mailbox.
func (c *conn) receive(now time.Duration, take func(letter)) (more bool, err error) {
	more, err = c.carrier.receive(func(l letter) {
		take(l)
		if c.carrier.fromAfar(len(c.routes.links)) {
			c.routes.links[c.carrier.sender.host].count(l, c.emptied)
		}
	})
	if !more {
		c.emptied = now
	}
	gathered, flood := c.tap.fromUplink.receive(take), c.tap.fromAttackers.receive(take)
	return more || gathered || flood, err
}

func (c *conn) sort(now time.Duration, l letter) {
	if l.due() <= now {
		c.due = append(c.due, l...)
	} else {
		c.held = append(c.held, l...)
	}
}

// admit reports whether a packet that is due reaches the node, and tells the host if so.
func (c *conn) admit(now time.Duration, e *envelope, packet, key []byte) bool {
	if c.nat == nil && e.to != c.station.Addr || c.nat != nil && !c.nat.Admit(now, e.from, e.to) {
		return false // for an earlier tenant of this port, or stopped by the router
	}
	if seen, ok := c.edge.In(now, e.from, packet, e.hostile); ok {
		copy(seen.Key[:], key) // if the notary has stated it
		// An answer that cannot be reported is lost, so none is used unseen.
		return c.tap.handshakes.put(handshake{now, seen})
	}
	return true
}
