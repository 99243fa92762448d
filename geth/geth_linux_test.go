package geth_test

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/log"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/quic"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/geth"
	"github.com/tessellate/peersample/test/scripted"
)

func started(t *testing.T, server *p2p.Server) *p2p.Server {
	must(t, server.Start())
	server.LocalNode().SetStaticIP(netip.MustParseAddrPort(server.ListenAddr).Addr().AsSlice())
	t.Cleanup(server.Stop)
	return server
}

func peerOf(t *testing.T, server *p2p.Server) peersample.Peer {
	key, err := peersample.NewServiceKey(geth.ServiceKey(&server.PrivateKey.PublicKey))
	must(t, err)
	at := netip.MustParseAddrPort(server.ListenAddr)
	return peersample.Peer{Addr: netip.AddrPortFrom(at.Addr(), 7946), ServicePort: at.Port(), ServiceKey: key}
}

func connected(a, b *p2p.Server) bool {
	return slices.ContainsFunc(a.Peers(), func(p *p2p.Peer) bool { return p.ID() == b.Self().ID() })
}

// await gives up before a server would dial a second time.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(30 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("in vain: " + what)
		}
	}
}

func TestAServerKeepsItsNeighboursAndStaticNodesWhateverKeysOthersPublish(t *testing.T) {
	var others []*p2p.Server
	for i := range 3 {
		others = append(others, started(t, newServer(t, address(127, 2+i, 0, 1), 10)))
	}
	static, first, second := others[0], others[1], others[2]
	server, source := newServer(t, address(127, 1, 0, 1), 25), make(scripted.Source)
	server.StaticNodes = []*enode.Node{static.Self()}
	started(t, server)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- geth.Follow(ctx, server, source) }()

	tell(source, peerOf(t, first))
	await(t, "the first neighbour", func() bool { return connected(server, first) && connected(server, static) })
	liars := []peersample.Peer{peerOf(t, static), peerOf(t, first), {}}
	for i := range liars {
		liars[i].Addr = netip.AddrPortFrom(address(127, 66, i, 1), 7946)
	}
	tell(source, append(liars, peerOf(t, first))...)
	if tell(source, peerOf(t, first)); server.PeerCount() != 2 {
		t.Fatal("a liar took a connection with it")
	}
	tell(source, peerOf(t, second))
	await(t, "the second in place of the first", func() bool { return connected(server, second) && !connected(server, first) })
	if cancel(); <-ended == nil || connected(server, second) || !connected(server, static) {
		t.Errorf("in the end it has %v", server.Peers())
	}
}

func TestHonestCallersGetIntoAServerThatSybilsHadFilled(t *testing.T) {
	server := started(t, newServer(t, address(127, 1, 0, 1), 12))
	call := func(from netip.Addr) *p2p.Server {
		caller := started(t, newServer(t, from, 3))
		caller.AddPeer(server.Self())
		return caller
	}
	for i := range 12 {
		call(address(127, 66, i, 1))
	}
	await(t, "a full server", func() bool { return server.PeerCount() == server.MaxInboundConns() })
	go func() { _ = geth.Gate(t.Context(), server, nil) }()
	places := server.MaxInboundConns() - 1
	await(t, "a free place", func() bool { return server.PeerCount() == places })
	var honest []*p2p.Server
	for i := range places - 1 {
		honest = append(honest, call(address(127, 2+i, 0, 1)))
		await(t, "a place for each", func() bool {
			return !slices.ContainsFunc(honest, func(h *p2p.Server) bool { return !connected(server, h) }) && server.PeerCount() == places
		})
	}
}

func TestBrowsersTakeNoPlaceOfACaller(t *testing.T) {
	server := newServer(t, address(127, 1, 0, 1), 6)
	server.ListenQUICAddr, server.MaxBrowserPeers, server.Logger = server.ListenAddr, 100, log.Root()
	server.Protocols = append(server.Protocols, p2p.Protocol{Name: "web", Version: 1, Length: 1, Run: server.Protocols[0].Run, AllowBrowser: true})
	started(t, server)
	go func() { _ = geth.Gate(t.Context(), server, nil) }()
	const browsers = 8
	for range browsers {
		await(t, "a browser's session", func() bool {
			conn, err := quic.DialWebTransport(t.Context(), server.ListenQUICAddr, []string{"web/1"})
			if err != nil {
				return false
			}
			t.Cleanup(func() { _ = conn.CloseWithError(0, "") })
			return conn.WaitSession() == nil
		})
	}
	for i := range server.MaxInboundConns() - 1 {
		started(t, newServer(t, address(127, 2, 0, 1+i), 3)).AddPeer(server.Self())
		await(t, "a place for all", func() bool { return server.PeerCount() == browsers+i+1 })
	}
}

func TestAServerThatCannotBeFairIsRefused(t *testing.T) {
	discovering, small := newServer(t, address(127, 1, 0, 1), 25), newServer(t, address(127, 1, 0, 1), 1)
	discovering.NoDiscovery, small.NoDial = false, true
	for setting, err := range map[string]error{
		"NoDiscovery": geth.Follow(t.Context(), discovering, nil), "NoDial": geth.Follow(t.Context(), small, nil), "MaxPeers": geth.Gate(t.Context(), small, nil),
	} {
		if err == nil || !strings.Contains(err.Error(), setting) {
			t.Errorf("%s: got %v", setting, err)
		}
	}
}

func TestAServerThatHasNotStartedIsRefused(t *testing.T) {
	server := newServer(t, address(127, 1, 0, 1), 25)
	for _, err := range []error{geth.Gate(t.Context(), server, nil), geth.Follow(t.Context(), server, make(scripted.Source))} {
		if err == nil || !strings.Contains(err.Error(), "start") {
			t.Errorf("got %v", err)
		}
	}
}
