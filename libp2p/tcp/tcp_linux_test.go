package tcp_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
	"github.com/tessellate/peersample/test/scripted"
)

func newHost(t *testing.T, ip string) host.Host {
	fromIP := tcp.WithDialerForAddr(func(ma.Multiaddr) (tcp.ContextDialer, error) {
		return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}, nil
	})
	h, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/"+ip+"/tcp/0"), libp2p.Transport(tcp.NewTCPTransport, fromIP), libp2p.DisableRelay())
	harness.WantNoError(t, err)
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func TestHostsThatSybilsHaveFilledStillReachTheirNeighbours(t *testing.T) {
	const count, places = 12, 13
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var sybils, hosts []host.Host
	for i := range places {
		sybils = append(sybils, newHost(t, fmt.Sprintf("127.66.%d.1", i)))
	}
	config := peersample.Config{Network: "tcp", Private: true, Logger: slog.New(slog.DiscardHandler)}
	var nodes []*peersample.Node
	for i := range count {
		ip := fmt.Sprintf("127.%d.0.1", i+1)
		h := newHost(t, ip)
		at, err := manet.ToNetAddr(h.Network().ListenAddresses()[0])
		harness.WantNoError(t, err)
		config.Listen, config.ServicePort, config.ServiceKey = ip+":0", at.(*net.TCPAddr).AddrPort().Port(), []byte(h.ID())
		node, err := peersample.Start(ctx, config)
		harness.WantNoError(t, err)
		t.Cleanup(func() { _ = node.Close() })
		if config.Seeds == nil {
			config.Seeds = []string{node.Status().Listen.String()}
		}
		gate(h, places, node)
		for _, sybil := range sybils {
			harness.WantNoError(t, sybil.Connect(ctx, *host.InfoFromHost(h)))
		}
		go func() { _ = follow(ctx, h, node) }()
		hosts, nodes = append(hosts, h), append(nodes, node)
	}
	settled := func(i int) bool {
		for hood, err := range nodes[i].Neighbours(ctx, peersample.NeighboursRequest{Count: 8}) {
			harness.WantNoError(t, err)
			conns := hosts[i].Network().Conns()
			isApart := func(p peersample.Peer) bool {
				return !slices.ContainsFunc(conns, func(c network.Conn) bool { return string(c.RemotePeer()) == string(p.ServiceKey.Bytes()) })
			}
			isOutbound := func(c network.Conn) bool { return c.Stat().Direction != network.DirInbound }
			return len(hood.Peers) == 8 && !slices.ContainsFunc(hood.Peers, isApart) && len(slices.DeleteFunc(conns, isOutbound)) <= places
		}
		return false
	}
	for i := range hosts {
		harness.Await(t, 2*time.Minute, "eight neighbours, and no more callers than places", func() bool { return settled(i) })
	}
	cancel()
	harness.Await(t, time.Minute, "the first host's links are closed", func() bool {
		return !slices.ContainsFunc(hosts, func(h host.Host) bool { return h.Network().Connectedness(hosts[0].ID()) == network.Connected })
	})
}

func TestANeighbourThatWasLongAwayIsDialledWithoutBackoff(t *testing.T) {
	h, neighbour, source := newHost(t, "127.1.0.1"), newHost(t, "127.2.0.1"), make(scripted.Source)
	addr := neighbour.Network().ListenAddresses()[0]
	for range 20 { // as after so many failed dials: five minutes
		h.Network().(*swarm.Swarm).Backoff().AddBackoff(neighbour.ID(), addr)
	}
	at, err := manet.ToNetAddr(addr)
	harness.WantNoError(t, err)
	key, err := peersample.NewServiceKey([]byte(neighbour.ID()))
	harness.WantNoError(t, err)
	go func() { _ = follow(t.Context(), h, source) }()
	service := at.(*net.TCPAddr).AddrPort()
	source <- peersample.Neighbourhood{Peers: []peersample.Peer{{Addr: service, ServicePort: service.Port(), ServiceKey: key}}}
	harness.Await(t, time.Minute, "a connection", func() bool { return h.Network().Connectedness(neighbour.ID()) == network.Connected })
}

func TestANeighbourThatPublishesACallersKeyDoesNotTakeItsConnectionAlong(t *testing.T) {
	h, caller, source := newHost(t, "127.1.0.1"), newHost(t, "127.2.0.1"), make(scripted.Source)
	harness.WantNoError(t, caller.Connect(t.Context(), *host.InfoFromHost(h)))
	connected := func() bool { return h.Network().Connectedness(caller.ID()) == network.Connected }
	harness.Await(t, time.Minute, "the caller", connected)
	key, err := peersample.NewServiceKey([]byte(caller.ID()))
	harness.WantNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- follow(ctx, h, source) }()
	for range 2 { // the second is taken once the first has been dialled
		source <- peersample.Neighbourhood{Peers: []peersample.Peer{{Addr: netip.MustParseAddrPort("127.66.0.1:1"), ServicePort: 1, ServiceKey: key}}}
	}
	if cancel(); <-ended == nil || !connected() {
		t.Error("the caller has been hung up on")
	}
}
