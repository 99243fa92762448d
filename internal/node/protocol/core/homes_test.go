package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// homes is a world in which nodes sit behind routers that forward their port.
type homes struct {
	*world
	// scattering gives a home's own requests another source port for each peer.
	scattering bool
	// rewriting gives them all one other port, which lets in only those who were called from it, unless it is exposed.
	rewriting, exposed bool
	// lease is the last byte of the routers' outside addresses, and down cuts their lines.
	lease uint64
	down  bool
}

func (h *homes) outside(i int) prefix.Host {
	at := public(i)
	at.Lo = at.Lo&^0xff | h.lease
	return at
}

func inside(i int) prefix.Host { return prefix.V4(192<<24|168<<16|uint32(i), 7946) }

func newHomes(t *testing.T, floor int, scattering bool) *homes {
	h := &homes{world: newWorld(t), scattering: scattering, lease: 1}
	h.floor = floor
	type flow struct {
		home  prefix.Host
		nonce wire.Nonce
	}
	forwarded := map[flow]bool{}
	const otherPort = 41_000
	holes := map[[2]prefix.Host]bool{}
	h.filter = func(d *datagram) bool {
		p := d.parse()
		if d.from.Scope() == prefix.Private {
			if h.down {
				return false
			}
			home := d.from
			if d.from = h.outside(int(uint16(home.Lo))); h.scattering && !forwarded[flow{home, p.Nonce}] {
				d.from.Port = 20_000 + uint16(d.to.Lo>>16)%20_000
			} else if h.rewriting && !forwarded[flow{home, p.Nonce}] {
				d.from.Port, holes[[2]prefix.Host{home, d.to}] = otherPort, true
			}
		}
		if home := inside(int(uint16(d.to.Lo>>16)) - 20<<8); h.at[home] != nil {
			if h.down || d.to.Lo&0xff != h.lease || d.to.Port == otherPort && !h.exposed && !holes[[2]prefix.Host{home, d.from}] {
				return false
			}
			if d.to.Port == home.Port && p.Nonce != (wire.Nonce{}) {
				forwarded[flow{home, p.Nonce}] = true
			}
			d.to = home
		}
		return true
	}
	return h
}

// add starts the i-th node, in the open or behind its router.
func (h *homes) add(i int, open bool, cfg Config) *node {
	at := inside(i)
	if open {
		at = public(i)
	}
	cfg.Port, cfg.Knock = at.Port, func(to prefix.Host) {
		from := h.outside(i)
		if open {
			from = at
		}
		from.Port = 50_000 + uint16(h.random.IntN(10_000))
		h.inject(from, to, &wire.Packet{Kind: wire.Ping, Host: to})
	}
	if cfg.Seeds == nil {
		cfg.Seeds = []prefix.Host{public(0)}
	}
	return h.start(at, cfg)
}

func TestANetworkOfHomesStartsAndComesBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nodes, open int
		scattering  bool
	}{{20, 4, false}, {10, 1, false}, {36, 1, false}, {20, 2, true}, {250, 20, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			h := newHomes(t, RightFloor(c.nodes-1), c.scattering)
			for i := range c.nodes {
				h.add(i, i < c.open, Config{})
			}
			h.await("all serve", time.Minute, func() bool { return allServe(h.nodes) })
			h.run(30*time.Second, nil)
			before := h.nodes
			h.nodes = nil
			for i, n := range before {
				h.add(i, i < c.open, Config{Saved: n.Snapshot()})
			}
			h.await("all serve again", time.Minute, func() bool { return allServe(h.nodes) })
		})
	}
}

func TestANetworkStartsWhereHomesLeaveByOneOtherPort(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ nodes, open int }{{9, 5}, {12, 6}, {16, 8}, {20, 2}, {40, 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			h := newHomes(t, RightFloor(c.nodes-1), false)
			h.rewriting = true
			for i := range c.nodes {
				h.add(i, i < c.open, Config{})
			}
			h.await("all serve", time.Minute, func() bool { return allServe(h.nodes) })
		})
	}
}

func TestHomesThatMoveToTheirForwardedPortsStopNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ nodes, open int }{{12, 6}, {24, 12}, {40, 20}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			h := newHomes(t, RightFloor(c.nodes-1), false)
			h.rewriting, h.exposed = true, true
			for i := range c.nodes {
				h.add(i, i < c.open, Config{})
			}
			routers, forwarding := h.filter, false
			h.filter = func(d *datagram) bool {
				passes := forwarding || d.to.Port != inside(0).Port || h.at[d.to] != nil
				return passes && routers(d)
			}
			h.await("all serve", 2*time.Minute, func() bool { return allServe(h.nodes) })
			h.run(time.Minute, nil)
			forwarding = true
			h.run(3*time.Minute, func() {
				if !allServe(h.nodes) {
					t.Fatal("a node refuses")
				}
			})
			for host := range h.tally(time.Minute, h.nodes) {
				if host.Port != inside(0).Port {
					t.Errorf("%v is still sampled", host)
				}
			}
		})
	}
}

func TestANetworkOfHomesComesBackUnderNewAddresses(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nodes, open int
		scattering  bool
		outage      time.Duration
	}{{20, 6, false, 30 * time.Second}, {10, 1, false, 0}, {36, 1, false, 5 * time.Minute}, {20, 2, true, 30 * time.Second}, {120, 10, false, time.Minute}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			h := newHomes(t, RightFloor(c.nodes-1), c.scattering)
			for i := range c.nodes {
				h.add(i, i < c.open, Config{})
			}
			h.await("all serve", time.Minute, func() bool { return allServe(h.nodes) })
			for range 2 {
				h.run(30*time.Second, nil)
				h.down = true
				h.run(c.outage, nil)
				h.down, h.lease = false, h.lease+1
				h.run(30*time.Second, nil)
				h.await("all serve again", 30*time.Second, func() bool { return allServe(h.nodes) })
			}
		})
	}
}

func TestLiarsAloneCannotWinACanvass(t *testing.T) {
	t.Parallel()
	for _, floor := range []int{8, 16, 200, 4000} {
		h := newHomes(t, floor, false)
		// Twice what the promise allows, with three hosts in each prefix.
		var liars []prefix.Host
		for _, liar := range strangers(floor / 4) {
			for range 3 {
				liar.Port++
				liars = append(liars, liar)
			}
		}
		for _, liar := range liars {
			h.puppet(liar, liars[:min(len(liars), wire.MaxTips)], nil)
		}
		routers := h.filter
		h.filter = func(d *datagram) bool {
			if p := d.parse(); d.from.Scope() != prefix.Private && (p.Kind == wire.Cookie || p.Kind == wire.Answer) {
				p.Host = liars[0]
				d.data = testWire.AppendMarshal(nil, p)
			}
			return routers(d)
		}
		n := h.add(0, false, Config{Seeds: liars[:1], Saved: Snapshot{Hosts: slices.Clone(liars)}})
		h.run(5*time.Minute, func() {
			if n.self.Owns(liars[0], prefix.Host{}) {
				t.Fatalf("under a floor of %d it signs for the liars' address", floor)
			}
		})
		if got := n.status().Remembered; got < floor/4 {
			t.Errorf("it has met only %d of the liars' %d prefixes", got, floor/4)
		}
	}
}
