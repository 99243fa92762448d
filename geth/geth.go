// Package geth gives a go-ethereum p2p.Server fair connections: it dials a node's lasting
// neighbours and nobody else, and shares out the places for those who dial in.
//
// Samples would not do as DialCandidates. A server keeps a peer until that leaves, and attackers never do.
package geth

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"net/netip"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"

	"github.com/tessellate/peersample"
)

// errNotStarted is for a server that would keep every call waiting for ever, even once it has started.
var errNotStarted = errors.New("start the server first")

// ServiceKey is what the node of a server with this key publishes, beside the server's TCP port.
func ServiceKey(key *ecdsa.PublicKey) []byte { return crypto.CompressPubkey(key) }

// Enode returns the server that a peer publishes, at the address that was verified. It has no record, and so no fork ID.
func Enode(p peersample.Peer) (*enode.Node, error) {
	key, err := crypto.DecompressPubkey(p.ServiceKey.Bytes())
	if err != nil || p.ServicePort == 0 {
		return nil, errors.New("the peer publishes no go-ethereum server")
	}
	return enode.NewV4(key, p.Addr.Addr().AsSlice(), int(p.ServicePort), 0), nil
}

// Follow gives each connection that a started server may dial to a neighbour from source, as a static
// peer, and leaves one for each of its StaticNodes. It returns as peersample.Follow does. End it before the server stops.
func Follow(ctx context.Context, server *p2p.Server, source peersample.NeighbourSource) error {
	if !server.NoDiscovery {
		return errors.New("set the server's NoDiscovery, or discovered peers take the neighbours' connections")
	}
	count := server.MaxDialedConns() - len(server.StaticNodes)
	if count < 1 {
		return fmt.Errorf("the server may dial %d peers, which leaves none for neighbours: see its MaxPeers, DialRatio and NoDial", server.MaxDialedConns())
	}
	if server.LocalNode() == nil {
		return errNotStarted
	}
	statics := newStatics(server)
	return peersample.Follow(ctx, source, peersample.Follower{
		Count:  min(count, peersample.MaxNeighbours),
		Dial:   func(_ context.Context, p peersample.Peer) { statics.add(p) },
		HangUp: statics.remove,
	})
}

// Gate shares out a started server's inbound connections by a peersample.InboundGate, under the map of a node or a daemon's client.
// Trusted peers are exempt. It returns once ctx ends.
func Gate(ctx context.Context, server *p2p.Server, node peersample.Grouper) error {
	// A full server turns callers away before anyone is told of them, so some of its places stay free.
	limit := server.MaxInboundConns()
	places := limit - max(1, limit/8)
	if places < 1 {
		return fmt.Errorf("the server takes %d callers, and a gate needs two: see its MaxPeers and DialRatio", limit)
	}
	if server.LocalNode() == nil {
		return errNotStarted
	}
	gate, changed := peersample.NewInboundGate(places, node), changesOf(ctx, server)
	for known := map[*p2p.Peer]func(){}; ; {
		known = admit(gate, server.Peers(), known)
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// admit tells the gate who has gone and who has come. It returns how each peer leaves it.
func admit(gate *peersample.InboundGate, peers []*p2p.Peer, known map[*p2p.Peer]func()) map[*p2p.Peer]func() {
	present := map[*p2p.Peer]func(){}
	for _, p := range peers {
		if p.Inbound() && !p.Trusted() {
			present[p] = known[p]
			delete(known, p)
		}
	}
	for _, leave := range known {
		leave()
	}
	for p, leave := range present {
		if leave != nil {
			continue
		}
		from, _ := netip.ParseAddrPort(p.RemoteAddr().String()) // all that have no address count as one
		hangUp := func() { go p.Disconnect(p2p.DiscTooManyPeers) }
		leave, ok := gate.Admit(from.Addr(), hangUp)
		if present[p] = leave; !ok {
			hangUp()
		}
	}
	return present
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
