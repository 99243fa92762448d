package gossip

import (
	"context"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/marcopolo/simnet"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/libp2p/internal/dial"
	"github.com/tessellate/peersample/libp2p/poller"
)

// relay is a liar that passes one caller's datagrams to g and back, until it is told to drop the large ones.
func (g *gossiper) relay() (claim dial.Target, drops *atomic.Bool) {
	claim, drops = dial.Target{ID: g.ID(), Addr: netip.AddrPortFrom(netip.MustParseAddr("66.0.0.1"), port)}, new(atomic.Bool)
	udp := func(a netip.AddrPort) *net.UDPAddr { // the simulator routes only by addresses of 16 bytes
		return &net.UDPAddr{IP: net.ParseIP(a.Addr().String()), Port: int(a.Port())}
	}
	link := simnet.LinkSettings{BitsPerSecond: 50e6}
	socket := g.internet.NewEndpoint(udp(claim.Addr), simnet.NodeBiDiLinkSettings{Downlink: link, Uplink: link})
	g.t.Cleanup(func() { _ = socket.Close() })
	victim := udp(hoodOf(g.t, g).Peers[0].ServiceAddr())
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

func TestALiarThatIsANeighbourRelaysNothingThatIsSentToACaller(t *testing.T) {
	for _, startsLate := range []bool{false, true} {
		withThree(t, Options{}, func(t *testing.T, a, caller, _ *gossiper) {
			claim, drops := caller.relay()
			hood := hoodOf(t, caller)
			hood.Peers[0].Addr, hood.Peers[0].ID = claim.Addr, peersample.ID{66}
			if startsLate {
				caller.RemoveStreamHandler(nodeProtocol)
			}
			a.tell(hood)
			ownNodeOf(caller.source, caller)
			caller.tell(hoodOf(t, a))
			settle()
			drops.Store(true)
			a.publish(8)
			caller.expect(1, a)
		})
	}
}

func TestGossipOutlastsAnyHistoryOfBrokenStreams(t *testing.T) {
	withThree(t, Options{}, func(t *testing.T, a, neighbour, _ *gossiper) {
		random := rand.New(rand.NewPCG(1, 0))
		a.tell(hoodOf(t, neighbour))
		var mutual []*gossiper
		for i := range 60 {
			if i == 30 {
				neighbour.tell(hoodOf(t, a))
				mutual = append(mutual, a)
			}
			for range 1 + random.IntN(20) {
				breaker, inbound := []*gossiper{a, neighbour}[random.IntN(2)], random.IntN(2) == 0
				for _, s := range breaker.Network().Conns()[0].GetStreams() {
					if strings.HasPrefix(string(s.Protocol()), "/meshsub") && (s.Stat().Direction == network.DirInbound) == inbound || s.Protocol() == "" {
						must(t, s.Reset())
					}
				}
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			}
			settle()
			a.publish(8)
			neighbour.publish(8)
			a.expect(i+1, neighbour)
			neighbour.expect(i+1, mutual...)
		}
	})
}

func TestSessionsThatAreOutOfStepDoNotEndEachOtherForEver(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		var hosts [2]*sessionHost
		for i := range hosts {
			var err error
			hosts[i], err = newSessionHost(t.Context(), newHost(t, internet, i, 0))
			must(t, err)
			_, err = pubsub.NewGossipSub(t.Context(), hosts[i], pubsub.WithRawTracer(newTracer(hosts[i], DefaultRemember)), pubsub.WithLogger(quiet))
			must(t, err)
		}
		a, b := hosts[0], hosts[1]
		must(t, a.Connect(t.Context(), peer.AddrInfo{ID: b.ID(), Addrs: b.Addrs()}))
		conn := a.Network().Conns()[0]
		for gap := time.Millisecond; gap < 500*time.Millisecond; gap += 13 * time.Millisecond {
			for range 2 {
				a.sessions.mu.Lock()
				a.sessions.begin(conn)
				a.sessions.mu.Unlock()
				time.Sleep(gap)
			}
			settle()
			a.sessions.call(conn)
			current := a.sessions.with(b.ID())
			if settle(); current.Err() != nil {
				t.Fatalf("after two starts %v apart, sessions still end", gap)
			}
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
	id      atomic.Uint32
	started atomic.Int64
	// foreign has it publish another host.
	foreign       atomic.Bool
	offered, left atomic.Bool
}

func (d *scriptedDaemon) Status(context.Context) (*pb.StatusResponse, error) {
	key := hex.EncodeToString([]byte(d.host))
	if d.foreign.Load() {
		key = "00"
	}
	return &pb.StatusResponse{Id: peersample.ID{byte(d.id.Load())}.String(), ServiceKey: key, Uptime: durationpb.New(time.Since(time.Unix(0, d.started.Load())))}, nil
}

func (d *scriptedDaemon) HasLeft() bool { return d.left.Load() }

func (d *scriptedDaemon) SetServing(_ context.Context, serving bool, _ time.Duration) error {
	d.offered.Store(serving)
	return nil
}

func TestADaemonThatAwaitsAPollerIsNotOfferedAsAVoter(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		h := newHost(t, newInternet(t), 0, 0)
		d := &scriptedDaemon{host: h.ID()}
		must(t, ownNodeOf(d, h).meet(t.Context()))
		knownbug.Shows(t, "gossip-offers-before-poller", d.offered.Load(), "it is offered, and not on standby")
	})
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

func TestADaemonThatRestartsWithoutAnyErrorIsOfferedAndNamed(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		internet := newInternet(t)
		h, caller := newHost(t, internet, 0, 0), newHost(t, internet, 1, 0)
		d := &scriptedDaemon{script: make(script), host: h.ID()}
		_, err := New(t.Context(), h, d, Options{Logger: quiet})
		must(t, err)
		d.script <- hoodOf(t)
		must(t, caller.Connect(t.Context(), peer.AddrInfo{ID: h.ID(), Addrs: h.Addrs()}))
		for life := range uint32(3) {
			settle()
			d.id.Store(life)
			d.offered.Store(false)
			d.started.Store(time.Now().UnixNano())
			settle()
			if named, _ := belongsTo(t.Context(), caller.Network().Conns()[0], peersample.ID{byte(life)}); !named || !d.offered.Load() {
				t.Errorf("life %d: named %t, offered %t", life, named, d.offered.Load())
			}
		}
	})
}

func TestADaemonThatRestartsAfterALeaveStaysOut(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		h := newHost(t, newInternet(t), 0, 0)
		d := &scriptedDaemon{script: make(script), host: h.ID()}
		_, err := New(t.Context(), h, d, Options{Logger: quiet})
		must(t, err)
		for _, offered := range []bool{false, true} { // as its settings start it
			settle()
			d.left.Store(true)
			d.offered.Store(offered)
			d.started.Store(time.Now().UnixNano())
			if settle(); d.offered.Load() {
				t.Error("it is offered")
			}
		}
	})
}

func TestADaemonIsOfferedOnceAReloadHasItPublishTheHost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		h := newHost(t, newInternet(t), 0, 0)
		d := &scriptedDaemon{script: make(script), host: h.ID()}
		d.foreign.Store(true)
		_, err := New(t.Context(), h, d, Options{Logger: quiet})
		must(t, err)
		d.script <- hoodOf(t)
		for _, publishes := range []bool{false, true} {
			d.foreign.Store(!publishes)
			if settle(); d.offered.Load() != publishes {
				t.Errorf("publishes is %t, and offered is not", publishes)
			}
		}
	})
}

func TestADaemonIsNotOfferedOnceItsPollerHasClosed(t *testing.T) {
	h, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/udp/0/quic-v1"), poller.Limits())
	must(t, err)
	defer h.Close()
	config := peersample.Config{Network: "gossip", Private: true, Listen: "127.0.0.1:0", Logger: quiet}
	p, err := poller.Start(t.Context(), h, config, poller.Options{Protocol: "/test/1", Logger: quiet, Answer: func(peer.ID, []byte) []byte { return nil }})
	must(t, err)
	must(t, p.Close())
	d := &scriptedDaemon{host: h.ID()}
	if must(t, ownNodeOf(d, h).meet(t.Context())); d.offered.Load() {
		t.Error("it is offered")
	}
}
