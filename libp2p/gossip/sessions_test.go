package gossip

import (
	"context"
	"encoding/hex"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/marcopolo/simnet"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/libp2p/internal/dial"
)

// relay is a liar that passes one caller's datagrams to g and back, until it is told to drop the large ones.
func (g *gossiper) relay() (claim dial.Target, drops *atomic.Bool) {
	claim, drops = dial.Target{ID: g.ID(), Addr: netip.AddrPortFrom(netip.MustParseAddr("66.0.0.1"), port)}, new(atomic.Bool)
	link := simnet.LinkSettings{BitsPerSecond: 50e6}
	socket := g.internet.NewEndpoint(net.UDPAddrFromAddrPort(claim.Addr), simnet.NodeBiDiLinkSettings{Downlink: link, Uplink: link})
	g.t.Cleanup(func() { _ = socket.Close() })
	victim := net.UDPAddrFromAddrPort(hoodOf(g.t, g).Peers[0].ServiceAddr())
	go func() {
		var caller net.Addr
		for buffer := make([]byte, 2048); ; {
			n, from, err := socket.ReadFrom(buffer)
			switch {
			case err != nil:
				return
			case drops.Load() && n > 100:
			case from.String() == victim.String():
				_, _ = socket.WriteTo(buffer[:n], caller)
			default:
				caller = from
				_, _ = socket.WriteTo(buffer[:n], victim)
			}
		}
	}()
	return claim, drops
}

func TestARelayCarriesNoGossipBetweenAHostAndItsNeighbour(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, neighbour, _ *gossiper) {
		claim, drops := neighbour.relay()
		swarm, _ := a.Network().(dial.Swarm)
		_, _, err := dial.Connect(t.Context(), swarm, claim) // as a poller does
		must(t, err)
		settle()
		a.tell(hoodOf(t, neighbour))
		drops.Store(true)
		a.publish(8)
		neighbour.publish(8)
		a.expect(1, neighbour)
		neighbour.expect(1)
	})
}

func TestALiarThatIsANeighbourCanRelayWhatIsSentToACaller(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, caller, _ *gossiper) {
		claim, drops := caller.relay()
		hood := hoodOf(t, caller)
		hood.Peers[0].Addr = claim.Addr
		a.tell(hood)
		caller.tell(hoodOf(t, a))
		drops.Store(true)
		a.publish(8)
		caller.mu.Lock()
		defer caller.mu.Unlock()
		knownbug.Shows(t, "neighbour-relays-a-caller", len(caller.delays) == 0, "the caller has %d of 1 blocks", len(caller.delays))
	})
}

func TestGossipOutlastsAnyNumberOfBrokenStreams(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, neighbour, _ *gossiper) {
		a.tell(hoodOf(t, neighbour))
		for i := range 12 {
			for _, s := range a.Network().ConnsToPeer(neighbour.ID())[0].GetStreams() {
				if strings.HasPrefix(string(s.Protocol()), "/meshsub") && (s.Stat().Direction == network.DirInbound) == (i%2 == 0) {
					must(t, s.Reset())
				}
			}
			settle()
			a.publish(8)
			neighbour.publish(8)
			a.expect(i+1, neighbour)
			neighbour.expect(i + 1)
		}
	})
}

func TestACallerThatSpeaksFloodsubIsNoPeer(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, _, _ *gossiper) {
		caller := newHost(t, a.internet, 9, 0)
		ps, err := pubsub.NewFloodSub(t.Context(), caller)
		must(t, err)
		joined, err := ps.Join(topic)
		must(t, err)
		_, err = joined.Subscribe()
		must(t, err)
		must(t, caller.Connect(t.Context(), peer.AddrInfo{ID: a.ID(), Addrs: a.Addrs()}))
		if settle(); len(a.topic.ListPeers()) > 0 {
			t.Error("it is among the topic's peers")
		}
	})
}

// scriptedDaemon is a script with a daemon's status.
type scriptedDaemon struct {
	script
	host    peer.ID
	started atomic.Int64
	offered atomic.Bool
}

func (d *scriptedDaemon) Status(context.Context) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{ServiceKey: hex.EncodeToString([]byte(d.host)), Uptime: durationpb.New(time.Since(time.Unix(0, d.started.Load())))}, nil
}

func (d *scriptedDaemon) SetServing(_ context.Context, serving bool, _ time.Duration) error {
	d.offered.Store(serving)
	return nil
}

func TestADaemonIsOfferedOnceAfterEachStart(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		h := newHost(t, newInternet(t), 0, 0)
		d := &scriptedDaemon{script: make(script), host: h.ID()}
		_, err := New(t.Context(), h, d, Options{Logger: quiet})
		must(t, err)
		for i, restarts := range []bool{true, false, true, true, false} {
			if d.offered.Store(false); restarts {
				d.started.Store(time.Now().UnixNano())
			}
			d.script <- io.ErrUnexpectedEOF
			d.script <- hoodOf(t)
			if settle(); d.offered.Load() != restarts {
				t.Errorf("stream %d: restarted is %t, and offered is not", i, restarts)
			}
		}
	})
}
