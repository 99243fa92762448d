package geth_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

func TestHonestCallersGetInBesideTrustedAndAddedPeers(t *testing.T) {
	for _, c := range []struct {
		maxPeers, trusted, added, honest int
		// early has the operator's peers come before the Sybils.
		early bool
	}{{50, 4, 0, 10, true}, {50, 12, 0, 10, false}, {25, 2, 0, 5, true}, {12, 1, 0, 3, false}, {12, 0, 2, 3, false}, {12, 2, 1, 2, true}} {
		inWorld(t, func(w *world) {
			server := w.start(address(10, 0, 0, 1), c.maxPeers)
			w.gate(server)
			var own, neighbours []host
			connectOwn := func() {
				own = w.callers(server, c.trusted, func(i int) netip.Addr { return address(30, 0, 0, i+1) }, server.AddTrustedPeer)
				for i := range c.added {
					own = append(own, w.start(address(31, 0, 0, i+1), 10))
					server.AddPeer(own[len(own)-1].node())
					time.Sleep(time.Second)
				}
			}
			var published []peersample.Peer
			for i := range server.MaxDialedConns() {
				neighbours = append(neighbours, w.start(address(20, i, 0, 1), 10))
				published = append(published, neighbours[i].peer())
			}
			tell(w.follow(server), published...)
			if c.early {
				connectOwn()
			}
			w.callers(server, c.maxPeers, func(i int) netip.Addr { return address(hostileNet, 0, 0, i+1) })
			if !c.early {
				connectOwn()
			}
			honest := w.callers(server, c.honest, func(i int) netip.Addr { return address(40, i, 0, 1) })
			time.Sleep(80 * time.Second)
			for name, hosts := range map[string][]host{"honest callers": honest, "own peers": own, "neighbours": neighbours} {
				if got := server.connectedOf(hosts); got != len(hosts) {
					w.t.Errorf("%+v: %d of %d %s are connected", c, got, len(hosts), name)
				}
			}
		})
	}
}

func TestAChangeOfAllNeighboursCostsAFullServerNoCallerAndLittleTime(t *testing.T) {
	for _, maxPeers := range []int{6, 12, 25} {
		inWorld(t, func(w *world) {
			server := w.start(address(10, 0, 0, 1), maxPeers)
			w.gate(server)
			source := w.follow(server)
			name := func(first int) (neighbours []host) {
				var published []peersample.Peer
				for i := range server.MaxDialedConns() {
					neighbours = append(neighbours, w.start(address(first, i, 0, 1), 10))
					published = append(published, neighbours[i].peer())
				}
				tell(source, published...)
				return neighbours
			}
			name(20)
			callers := w.callers(server, maxPeers, func(i int) netip.Addr { return address(40, i, 0, 1) })
			time.Sleep(time.Minute)
			before, next := server.connectedOf(callers), name(21)
			time.Sleep(5 * time.Second)
			early := server.connectedOf(next)
			time.Sleep(7 * time.Second)
			if after, all := server.connectedOf(callers), server.connectedOf(next); after != before || early == 0 || all != len(next) {
				w.t.Errorf("of %d callers %d are left; of %d new neighbours it had %d, and then %d", before, after, len(next), early, all)
			}
		})
	}
}
