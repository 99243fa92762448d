package geth

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/ethereum/go-ethereum/p2p"

	"github.com/tessellate/peersample"
)

// Gate shares out a started server's inbound connections by a peersample.InboundGate, under the map of a node or a daemon's client.
// Trusted peers are exempt, and leave fewer places for the others. Browsers have places of their own. It returns once ctx ends.
func Gate(ctx context.Context, server *p2p.Server, node peersample.Grouper) error {
	if limit := server.MaxInboundConns(); limit < 2 {
		return fmt.Errorf("the server takes %d callers, and a gate needs two: see its MaxPeers and DialRatio", limit)
	}
	if server.LocalNode() == nil {
		return errNotStarted
	}
	g := gate{server: server, node: node}
	for changed := changesOf(ctx, server); ; {
		g.shareOut(server.Peers())
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

type gate struct {
	server *p2p.Server
	node   peersample.Grouper
	// callers has the earliest first.
	callers []caller
}

type caller struct {
	*p2p.Peer
	// A dismissed caller can delay its going. It holds no place meanwhile, or it could have others dismissed.
	dismissed bool
}

// shareOut lets the present callers in anew, in the order in which they came, and hangs up on those left without a place.
func (g *gate) shareOut(peers []*p2p.Peer) {
	g.update(peers)
	places := peersample.NewInboundGate(g.places(peers), g.node)
	for i := range g.callers {
		c := &g.callers[i]
		if c.dismissed {
			continue
		}
		dismiss := func() {
			c.dismissed = true
			go c.Disconnect(p2p.DiscTooManyPeers)
		}
		from, _ := netip.ParseAddrPort(c.RemoteAddr().String()) // all that have no address count as one
		if _, ok := places.Admit(from.Addr(), dismiss); !ok {
			dismiss()
		}
	}
}

// update forgets the callers who have gone, and adds those who have come.
func (g *gate) update(peers []*p2p.Peer) {
	unlisted := map[*p2p.Peer]bool{}
	for _, p := range peers {
		if p.Inbound() && !p.Trusted() && !p.IsBrowser() {
			unlisted[p] = true
		}
	}
	g.callers = slices.DeleteFunc(g.callers, func(c caller) bool { return !unlisted[c.Peer] })
	for _, c := range g.callers {
		delete(unlisted, c.Peer)
	}
	for p := range unlisted {
		g.callers = append(g.callers, caller{Peer: p})
	}
}

// places is how many callers may stay. Trusted callers count toward the server's limits, and so do peers that it has
// dialled beyond its number. A full server turns callers away before anyone is told of them, so some room stays free.
// Former neighbours use that during a handover, and cost no caller its place.
func (g *gate) places(peers []*p2p.Peer) int {
	room, dialled, neighbours := g.server.MaxInboundConns(), 0, 0
	for _, p := range peers {
		switch {
		case p.StaticDialed() || p.DynDialed():
			dialled++
		case !p.Inbound():
			neighbours++
		case p.Trusted() && !p.IsBrowser():
			room--
		}
	}
	room -= max(0, dialled+min(neighbours, placesForNeighbours(g.server))-g.server.MaxDialedConns())
	return max(0, room-max(1, room/8))
}

// changesOf signals when a peer has come or gone. The server waits for whoever reads its events, so that must not wait for the server.
func changesOf(ctx context.Context, server *p2p.Server) <-chan struct{} {
	events, changed := make(chan *p2p.PeerEvent), make(chan struct{}, 1)
	subscription := server.SubscribeEvents(events)
	go func() {
		defer subscription.Unsubscribe()
		for {
			select {
			case event := <-events:
				if isChange := event.Type == p2p.PeerEventTypeAdd || event.Type == p2p.PeerEventTypeDrop; isChange && len(changed) == 0 {
					changed <- struct{}{}
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return changed
}
