// Package tcp_test is a recipe to copy: fair connections for a libp2p host over TCP.
package tcp_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessellate/peersample"
)

// follow keeps h connected to its neighbours. Each node's ServicePort is its host's TCP port, and its ServiceKey is []byte(h.ID()).
func follow(ctx context.Context, h host.Host, source peersample.NeighbourSource) error {
	return peersample.Follow(ctx, source, peersample.Follower{
		Count: 8,
		Dial: func(ctx context.Context, p peersample.Peer) {
			id, badKey := peer.IDFromBytes(p.ServiceKey.Bytes())
			addr, badAddr := manet.FromNetAddr(net.TCPAddrFromAddrPort(p.ServiceAddr()))
			if badKey != nil || badAddr != nil {
				return
			}
			tag := "neighbour " + p.Addr.String() // several neighbours may publish one ID
			h.ConnManager().Protect(id, tag)
			defer h.ConnManager().Unprotect(id, tag)
			ctx = network.WithForceDirectDial(ctx, tag) // or failed dials put the next off for up to five minutes
			var opened network.Conn
			for again := time.Tick(2 * time.Second); ctx.Err() == nil; {
				if h.Network().Connectedness(id) != network.Connected {
					h.Peerstore().AddAddr(id, addr, peerstore.TempAddrTTL)
					if conn, err := h.Network().DialPeer(ctx, id); err == nil && conn.Stat().Direction == network.DirOutbound {
						opened = conn
					}
				}
				select {
				case <-again:
				case <-ctx.Done():
				}
			}
			if opened != nil { // any neighbour can publish any ID, so its other connections stay
				_ = opened.Close()
			}
		},
	})
}

// gate shares out places among those who dial h. Keep the host's own limits well above that number.
func gate(h host.Host, places int, node peersample.Grouper) {
	gate := peersample.NewInboundGate(places, node)
	var leaves sync.Map
	h.Network().Notify(&network.NotifyBundle{
		ConnectedF: func(_ network.Network, conn network.Conn) {
			if conn.Stat().Direction != network.DirInbound {
				return
			}
			ip, _ := manet.ToIP(conn.RemoteMultiaddr()) // all that have none count as one
			from, _ := netip.AddrFromSlice(ip)
			hangUp := func() { go conn.Close() }
			leave, ok := gate.Admit(from, hangUp)
			if leaves.Store(conn, leave); !ok {
				hangUp()
			}
		},
		DisconnectedF: func(_ network.Network, conn network.Conn) {
			if leave, ok := leaves.LoadAndDelete(conn); ok {
				leave.(func())()
			}
		},
	})
}
