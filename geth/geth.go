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
	"log/slog"
	"slices"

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

// Follow gives each connection that a started server may dial to a neighbour from source, and leaves one for each
// of its StaticNodes. It returns as peersample.Follow does. End it before the server stops. Give the server [Protocol].
//
// It dials by itself, through the server's Dialer and within its NetRestrict, and hangs up only on what it has dialled.
// So the server's static and trusted peers stay the operator's, and those of AddPeer come on top of the neighbours.
func Follow(ctx context.Context, server *p2p.Server, source peersample.NeighbourSource) error {
	if !server.NoDiscovery {
		return errors.New("set the server's NoDiscovery, or discovered peers take the neighbours' connections")
	}
	count := placesForNeighbours(server)
	if count < 1 {
		return fmt.Errorf("the server may dial %d peers, which leaves none for neighbours: see its MaxPeers, DialRatio and NoDial", server.MaxDialedConns())
	}
	if server.LocalNode() == nil {
		return errNotStarted
	}
	if !slices.ContainsFunc(server.Protocols, func(p p2p.Protocol) bool { return p.Name == protocolName }) {
		slog.Warn("attackers can relay the server's connections: add geth.Protocol to its Protocols")
	}
	room := &room{server: server, booked: map[*enode.Node]bool{}}
	return peersample.Follow(ctx, source, peersample.Follower{
		Count: min(count, peersample.MaxNeighbours),
		Dial: func(ctx context.Context, p peersample.Peer) {
			if n, err := Enode(p); err == nil {
				neighbour{server, room, naming(n, p.ID)}.keep(ctx)
			}
		},
	})
}

func placesForNeighbours(server *p2p.Server) int {
	return max(0, server.MaxDialedConns()-len(server.StaticNodes))
}
