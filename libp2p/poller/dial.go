package poller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/core/transport"
	ma "github.com/multiformats/go-multiaddr"
)

// dialer is the part of a swarm that connects.
type dialer interface {
	network.Network
	TransportForDialing(ma.Multiaddr) transport.Transport
}

// connect returns a connection to a target whose key has proved itself on the
// verified IP.
//
// Any node can publish any peer ID. A swarm reaches an ID by whatever connection or
// address it has, so attackers who all named one honest host would turn their share
// of the network's polls on it. The swarm is therefore asked at once only if it knows
// no other way to the ID. Otherwise a handshake outside the swarm comes first.
func connect(ctx context.Context, d dialer, t target) (network.Conn, error) {
	open := d.ConnsToPeer(t.id)
	for _, conn := range open {
		if t.isAt(conn.RemoteMultiaddr()) && !conn.IsClosed() {
			return conn, nil
		}
	}
	addr, err := t.multiaddr()
	if err != nil {
		return nil, err
	}
	elsewhere := len(open) > 0 || slices.ContainsFunc(d.Peerstore().Addrs(t.id), func(a ma.Multiaddr) bool { return !t.isAt(a) })
	if elsewhere {
		if err := prove(ctx, d, t, addr); err != nil {
			return nil, err
		}
	}
	d.Peerstore().AddAddr(t.id, addr, peerstore.TempAddrTTL)
	// The pool paces dials, and the swarm's backoff would cost a peer its next vote too.
	conn, err := d.DialPeer(network.WithForceDirectDial(ctx, "poll"), t.id)
	if err == nil && !elsewhere && !t.isAt(conn.RemoteMultiaddr()) { // another way was learned meanwhile
		err = prove(ctx, d, t, addr)
	}
	return conn, err
}

func prove(ctx context.Context, d dialer, t target, addr ma.Multiaddr) error {
	if !d.CanDial(t.id, addr) {
		return errors.New("the host's transports or gater rule out the address")
	}
	conn, err := d.TransportForDialing(addr).Dial(ctx, addr, t.id)
	if err != nil {
		return fmt.Errorf("the peer ID is not at the verified IP: %w", err)
	}
	return conn.Close()
}
