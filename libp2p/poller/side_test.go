package poller

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/control"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multistream"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/internal/dial"
)

// relay passes one caller's datagrams to a voter and back, until it is told to hold them.
// It returns the sample of a liar that publishes the voter's ID.
func relay(t *testing.T, at string, to *voter) (claim peersample.Peer, hold *atomic.Bool) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(at+":0")))
	must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	claim, hold = to.sample(), new(atomic.Bool)
	victim := claim.ServiceAddr()
	go func() {
		var caller netip.AddrPort
		for buffer := make([]byte, 2048); ; {
			n, from, err := socket.ReadFromUDPAddrPort(buffer)
			switch {
			case err != nil:
				return
			case hold.Load():
			case from == victim:
				_, _ = socket.WriteToUDPAddrPort(buffer[:n], caller)
			default:
				caller = from
				_, _ = socket.WriteToUDPAddrPort(buffer[:n], victim)
			}
		}
	}()
	claim.Addr = socket.LocalAddr().(*net.UDPAddr).AddrPort()
	claim.ServicePort = claim.Addr.Port()
	return claim, hold
}

func TestARelayCarriesNoneOfItsVictimsVotes(t *testing.T) {
	for name, at := range map[string]string{"from another prefix": "127.3.0.1", "from the victim's own IP": "127.2.0.1"} {
		t.Run(name, func(t *testing.T) {
			a, victim := newVoter(t, 1), newVoter(t, 2)
			claim, hold := relay(t, at, victim)
			a.expectVotes(a.announce(claim), victim)
			hold.Store(true)
			a.expectVotes(a.announce(victim.sample()), victim)
			victim.expectVotes(victim.announce(a.sample()), a)
		})
	}
}

func TestAnAddressThatTheHostHasKeptCarriesNoVotes(t *testing.T) {
	a, victim := newVoter(t, 1), newVoter(t, 2)
	claim, hold := relay(t, "127.3.0.1", victim)
	relayed, err := dial.Target{Addr: claim.ServiceAddr()}.Multiaddr()
	must(t, err)
	a.host.Peerstore().AddAddr(victim.host.ID(), relayed, peerstore.PermanentAddrTTL)
	a.expectVotes(a.announce(victim.sample()), victim)
	hold.Store(true)
	a.expectVotes(a.announce(victim.sample()), victim)
}

func TestAConnectionBesideTheSwarmServesTheHostsProtocols(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	a.host.SetStreamHandler("/other", func(s network.Stream) {
		_, err := io.WriteString(s, string(s.Protocol())+s.Conn().RemotePeer().String())
		finish(s, err)
	})
	sample := b.sample()
	to, err := dial.TargetOf(&sample)
	must(t, err)
	addr, err := to.Multiaddr()
	must(t, err)
	side, err := dial.Side(t.Context(), a.pool.dialer, to, addr)
	must(t, err)
	eventually(t, "b has the connection", func() bool { return b.connected(a) })

	stream, err := b.host.Network().ConnsToPeer(a.host.ID())[0].NewStream(t.Context())
	must(t, err)
	must(t, stream.SetDeadline(time.Now().Add(patience)))
	must(t, multistream.SelectProtoOrFail("/other", stream))
	if got, err := io.ReadAll(stream); err != nil || string(got) != "/other"+b.host.ID().String() {
		t.Errorf("got %q, %v", got, err)
	}
	must(t, b.host.Close())
	eventually(t, "its resources are given back", func() bool {
		return side.IsClosed() && a.host.Network().ResourceManager().(manager).Stat().System == network.ScopeStat{}
	})
}

func TestACrowdOfRelaysLeavesRoomForItsVictim(t *testing.T) {
	own := rcmgr.NewFixedLimiter(rcmgr.DefaultLimits.AutoScale())
	for name, limits := range map[string]libp2p.Option{"Limits": Limits(), "LimitsWith": LimitsWith(own)} {
		t.Run(name, func(t *testing.T) {
			a, victim := newVoter(t, 1, limits), newVoter(t, 2, limits)
			for i := range 12 {
				claim, hold := relay(t, fmt.Sprintf("127.%d.0.1", 3+i), victim)
				a.poll(a.announce(claim))
				hold.Store(true)
			}
			a.expectVotes(a.announce(victim.sample()), victim)
			victim.expectVotes(victim.announce(a.sample()), a)
		})
	}
}

func TestAPeerThatTheApplicationBlocksStaysBlocked(t *testing.T) {
	blocked := newVoter(t, 2)
	own := rcmgr.PartialLimitConfig{Peer: map[peer.ID]rcmgr.ResourceLimits{blocked.host.ID(): {Conns: rcmgr.BlockAllLimit}}}
	a := newVoter(t, 1, LimitsWith(rcmgr.NewFixedLimiter(own.Build(rcmgr.DefaultLimits.AutoScale()))))
	if vote := a.poll(a.announce(blocked.sample()))[0]; !errors.Is(vote.Err, ErrNotConnected) {
		t.Errorf("its vote is %+v", vote)
	}
}

func TestALiarCannotMakeAHostPollItself(t *testing.T) {
	a := newVoter(t, 1)
	claim, _ := relay(t, "127.3.0.1", a)
	if vote := a.poll(a.announce(claim))[0]; !errors.Is(vote.Err, ErrNotConnected) || a.polled.Load() > 0 {
		t.Errorf("its vote is %+v", vote)
	}
}

// embargo is a gater that can be told to dial nobody.
type embargo struct{ atomic.Bool }

func (e *embargo) InterceptPeerDial(peer.ID) bool             { return !e.Load() }
func (*embargo) InterceptAddrDial(peer.ID, ma.Multiaddr) bool { return true }
func (*embargo) InterceptAccept(network.ConnMultiaddrs) bool  { return true }
func (*embargo) InterceptSecured(network.Direction, peer.ID, network.ConnMultiaddrs) bool {
	return true
}
func (*embargo) InterceptUpgraded(network.Conn) (bool, control.DisconnectReason) { return true, 0 }

func TestNoPollGoesPastTheGater(t *testing.T) {
	for _, connectedBefore := range []bool{false, true} {
		gater := new(embargo)
		a, banned := newVoter(t, 1, libp2p.ConnectionGater(gater)), newVoter(t, 2)
		claim, _ := relay(t, "127.3.0.1", banned)
		if a.expectVotes(a.announce(claim), banned); connectedBefore {
			a.expectVotes(a.announce(banned.sample()), banned)
		}
		gater.Store(true)
		must(t, a.host.Network().ClosePeer(banned.host.ID()))
		if vote := a.poll(a.announce(banned.sample()))[0]; vote.Err == nil {
			t.Errorf("connected before the ban: %t; its vote is %+v", connectedBefore, vote)
		}
	}
}

func TestAConnectionByAnotherRoadOpensNoWayPastTheGater(t *testing.T) {
	for _, connectedBefore := range []bool{false, true} {
		gater := new(embargo)
		a, banned := newVoter(t, 1, libp2p.ConnectionGater(gater)), newVoter(t, 2)
		claim, _ := relay(t, "127.3.0.1", banned)
		if a.expectVotes(a.announce(claim), banned); connectedBefore {
			a.expectVotes(a.announce(banned.sample()), banned)
		}
		gater.Store(true)
		if vote := a.poll(a.announce(banned.sample()))[0]; vote.Err == nil {
			t.Errorf("connected before the ban: %t; its vote is %+v", connectedBefore, vote)
		}
	}
}
