package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// router puts one node behind a NAT.
type router struct {
	inside, outside prefix.Host
	// forwarded lets strangers in, and rewriting gives each peer a port of its own.
	forwarded, rewriting bool
	ports                map[prefix.Host]uint16
}

// behind starts a node behind the router, which sees all the world's packets.
func (w *world) behind(r *router) *node {
	r.inside, r.ports = mustParse("192.168.1.2:7946"), map[prefix.Host]uint16{}
	w.filter = func(d *datagram) bool {
		switch {
		case d.from == r.inside:
			if _, known := r.ports[d.to]; !known {
				r.ports[d.to] = r.outside.Port
				if r.rewriting {
					r.ports[d.to] = uint16(20_000 + len(r.ports))
				}
			}
			d.from, d.from.Port = r.outside, r.ports[d.to]
		case d.to.Lo == r.outside.Lo:
			if r.ports[d.from] != d.to.Port && (!r.forwarded || d.to != r.outside) {
				return false
			}
			d.to = r.inside
		}
		return true
	}
	return w.start(r.inside, Config{Seeds: []prefix.Host{public(0)}})
}

func (w *world) awaitSampled(host prefix.Host, by []*node) {
	w.t.Helper()
	w.await(host.String()+" is sampled", 2*time.Minute, func() bool { return w.tally(time.Second, by)[host] > 0 })
}

func TestFieldCase08NodeBehindNATSamplesButIsNotAdvertised(t *testing.T) {
	t.Parallel()
	for _, rewriting := range []bool{false, true} {
		w, r := newWorld(t), &router{outside: public(500), rewriting: rewriting}
		w.found(40)
		n := w.behind(r)
		nat := w.filter
		w.filter = func(d *datagram) bool {
			if p := d.parse(); p.Kind == wire.Peers {
				for _, tip := range p.Tips.AppendHosts(nil) {
					if tip.Lo == r.outside.Lo {
						t.Fatalf("rewriting %v: %v advertises it at %v", rewriting, d.from, w.now)
					}
				}
			} else if d.from == r.inside && p.Kind == wire.Push && p.Flags&wire.Beg != 0 {
				t.Fatalf("rewriting %v: it begs", rewriting)
			}
			return nat(d)
		}
		w.run(15*time.Minute, func() {
			if n.Serving(w.now) && (n.pool.Len() > 40 || len(n.requests) > 2*len(n.slots)) {
				t.Fatalf("rewriting %v: it holds %d prefixes and %d requests", rewriting, n.pool.Len(), len(n.requests))
			}
		})
		if s := n.Status(w.now); s.Refusal != nil || s.Reachability != Unreachable || s.PortRewritten != rewriting {
			t.Errorf("rewriting %v: %+v", rewriting, s)
		}
	}
}

func TestFieldCase09ForwardedNodeLearnsItsAddressDespiteLiars(t *testing.T) {
	t.Parallel()
	w, r := newWorld(t), &router{outside: public(500), forwarded: true}
	nodes := w.found(45)
	for i := range 5 {
		w.puppet(public(100+i), nil, func(_ *prefix.Host, p *wire.Packet) { p.Host = public(100) })
		w.announce(public(100+i), wire.Announce)
	}
	n := w.behind(r)
	w.awaitSampled(r.outside, nodes)
	w.run(2*time.Minute, func() {
		if s := n.Status(w.now); s.Address != r.outside || s.Reachability != Reachable {
			t.Fatalf("it believes itself %v at %v", s.Reachability, s.Address)
		}
	})
}

func TestFieldCase10ModemReconnect(t *testing.T) {
	t.Parallel()
	w, r := newWorld(t), &router{outside: public(500), forwarded: true}
	nodes := w.found(45)
	w.behind(r)
	old := r.outside
	w.awaitSampled(old, nodes)
	w.run(2*time.Minute, nil)
	r.outside = public(501)
	clear(r.ports)
	w.run(30*time.Second, nil)
	if n := w.tally(10*time.Second, nodes)[old]; n > 0 {
		t.Errorf("the old address was returned %d times after 30 s", n)
	}
	w.await("the new address is sampled", 80*time.Second, func() bool { return w.tally(time.Second, nodes)[r.outside] > 0 })
}

func TestSingleFamilyNodeServesFromItsOwnFamily(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.found(20)
	for i := range uint64(20) {
		other := prefix.Host{Hi: (0x2a00001 + i) << 36, Lo: 1, Port: 1}
		w.puppet(other, nil, nil)
		w.announce(other, wire.Announce)
	}
	w.run(15*time.Second, nil)
	n := w.start(public(20), Config{Seeds: []prefix.Host{nodes[0].host}, Families: prefix.IPv4})
	w.filter = func(d *datagram) bool {
		if d.from == n.host && !d.to.Is4() {
			t.Fatalf("it sent to %v", d.to)
		}
		return true
	}
	w.await("it serves", 15*time.Second, func() bool { return n.Serving(w.now) })
	if seen := len(w.tally(20*time.Second, []*node{n})); seen != len(nodes) {
		t.Errorf("it sampled %d hosts, want the %d with IPv4", seen, len(nodes))
	}
}

func TestForwardedNodeIsCheckedThoughItsSeedHasNoFavoursLeft(t *testing.T) {
	t.Parallel()
	w, r := newWorld(t), &router{outside: public(500), forwarded: true}
	nodes := w.found(45)
	for i := range 20 {
		w.inject(public(100+i), public(0), &wire.Packet{Kind: wire.Push, Flags: wire.Check, Cookie: nodes[0].cookieFor(public(100 + i))})
	}
	w.behind(r)
	w.awaitSampled(r.outside, nodes)
}
