package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// sharedRouter has two homes, and forwards their port to one. Like Linux, it gives that
// port to the first that sends from it to a peer, and sends that peer's packets back there.
func sharedRouter(outside, forwarded prefix.Host) func(*datagram) bool {
	type flow struct{ end, peer prefix.Host }
	in, out := map[flow]prefix.Host{}, map[flow]prefix.Host{}
	return func(d *datagram) bool {
		switch {
		case d.from.Scope() == prefix.Private:
			source, known := out[flow{d.from, d.to}]
			if !known {
				if source = outside; !in[flow{outside, d.to}].IsZero() {
					source.Port = 41_000
				}
				out[flow{d.from, d.to}], in[flow{source, d.to}] = source, d.from
			}
			d.from = source
		case d.to.AnyPort() == outside.AnyPort():
			home, known := in[flow{d.to, d.from}]
			if !known && d.to == outside {
				home = forwarded
				out[flow{home, d.from}], in[flow{outside, d.from}] = outside, home
			}
			d.to = home
		}
		return true
	}
}

func TestStrangersAtTheForwardedPortDoNotOpenAnother(t *testing.T) {
	t.Parallel()
	const open = 14
	h := newHomes(t, 11, false)
	h.filter = sharedRouter(public(50), inside(51))
	for i := range open {
		h.add(i, true, Config{})
	}
	h.add(50, false, Config{})
	h.await("the neighbour serves", time.Minute, func() bool { return allServe(h.nodes) })
	n := h.add(51, false, Config{})
	h.run(5*time.Minute, func() {
		if s := n.status(); s.Probation == presence.Confirmed && s.Address != public(50) {
			t.Fatalf("it has %v confirmed", s.Address)
		}
	})
	if s := n.status(); s.Probation != presence.Unconfirmed || s.Observed.Port != 41_000 {
		t.Errorf("it is %v, and seen at %v", s.Probation, s.Observed)
	}
}

func TestEachAdvertisedFamilyIsTriedAndOnlyTheOpenAddressIsConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.floor = 16
	others := w.foundDual(12, 12, func(int) Config { return Config{} })
	closed4, stable, temporary := public(50), public6(50), public6(50)
	temporary.Lo += 77
	// Packets leave by a closed NAT and by a temporary address. Strangers get in only at the stable one.
	called, routes := map[prefix.Host]bool{}, w.filter
	w.filter = func(d *datagram) bool {
		switch {
		case d.from == inside(50):
			called[d.to], d.from = true, map[bool]prefix.Host{true: closed4, false: temporary}[d.to.Is4()]
		case d.to == closed4:
			d.to = inside(50)
			return d.parse().Kind.IsReply()
		}
		return routes(d) && (d.to != temporary || called[d.from])
	}
	n := w.start(inside(50), Config{Port: 7946, Seeds: []prefix.Host{public(0), public6(0)}})
	n.SetAdvertise(w.now, closed4, stable)
	w.listenAlso(n, stable)
	w.listenAlso(n, temporary)
	w.run(2*time.Minute, func() {
		w.inject(public6(60), stable, &wire.Packet{Kind: wire.Ping, Host: stable})
		if s := n.status(); s.Probation == presence.Confirmed && s.Address != stable {
			t.Fatalf("it has %v confirmed", s.Address)
		}
	})
	if s := n.status(); w.tally(30*time.Second, others)[stable] == 0 || s.Probation != presence.Confirmed {
		t.Errorf("its open address is not sampled, or it is %v", s.Probation)
	}
}

// listenAlso gives a node another local address, from which it replies to those who call there.
func (w *world) listenAlso(n *node, local prefix.Host) {
	w.at[local] = func(d datagram) {
		var sent mailbox
		n.Receive(w.now, d.from, local, d.data, &sent)
		for _, d := range sent {
			if d.from.IsZero() {
				d.from = n.host
			}
			w.flying = append(w.flying, d)
		}
	}
}

func TestHostWithTwoUplinksShowsOneAddressUntilThatIsGone(t *testing.T) {
	t.Parallel()
	for _, onSecond := range []int{3, 9, 13, 17} {
		w := newWorld(t)
		w.found(26)
		first, second := public(50), public(51)
		n := w.start(first, Config{Port: first.Port, Seeds: []prefix.Host{public(0)}})
		w.listenAlso(n, second)
		var lost prefix.Host
		w.filter = func(d *datagram) bool {
			bySecond := d.to.Lo < public(onSecond).Lo && lost != second || lost == first
			if d.from == first && bySecond && !d.parse().Kind.IsReply() {
				d.from = second
			}
			return d.to != lost
		}
		w.run(time.Second, nil)
		shown := n.status().Address
		w.run(5*time.Minute, func() {
			if s := n.status(); s.Address != shown || s.Observed != shown || s.PortRewritten {
				t.Fatalf("with %d peers on the second it showed %v, and now %v, seen at %v, rewritten: %v", onSecond, shown, s.Address, s.Observed, s.PortRewritten)
			}
		})
		lost = shown
		w.await("it shows the address that is left", 30*time.Second, func() bool {
			now := n.status().Address
			return now != lost && !now.IsZero()
		})
	}
}
