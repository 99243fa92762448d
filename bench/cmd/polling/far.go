//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/identify"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	ma "github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"

	"github.com/tessellate/peersample/bench/internal/world"
)

const (
	fastest, slowest = 20 * time.Millisecond, 300 * time.Millisecond
	// headerBytes are those of IPv4 and UDP.
	headerBytes = 28
	idleTime    = 3 * time.Second
)

// far plays every other node's libp2p host. One socket receives for all loopback
// addresses. A host is made when it is first contacted, and ended when idle.
type far struct {
	*options
	socket      *ipv4.PacketConn
	port        uint16
	application netip.AddrPort
	// bytes counts both directions.
	bytes atomic.Int64
	fail  func(error)

	mu    sync.Mutex
	hosts map[netip.Addr]*farHost
}

type farHost struct {
	*path
	// start makes the host, or returns the one that it made.
	start func() (host.Host, error)
	parts []io.Closer
	// calling keeps a host that has no connection between its polls.
	calling atomic.Bool
}

func newFar(o *options, application netip.AddrPort, fail func(error)) (*far, error) {
	// A path has no kernel buffer to enlarge.
	if err := os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true"); err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, err
	}
	f := &far{options: o, socket: ipv4.NewPacketConn(conn), application: application, fail: fail, hosts: map[netip.Addr]*farHost{}}
	f.port = conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	return f, errors.Join(conn.SetReadBuffer(4<<20), f.socket.SetControlMessage(ipv4.FlagDst, true))
}

func identity(ip netip.Addr) (crypto.PrivKey, peer.ID) {
	seed := sha256.Sum256(ip.AsSlice())
	// Neither call fails for a key of the right size.
	key, _ := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	id, _ := peer.IDFromPrivateKey(key)
	return key, id
}

func (f *far) service(ip netip.Addr) (uint16, []byte) {
	_, id := identity(ip)
	return f.port, []byte(id)
}

// fate gives the round trip to an IP, and says whether its node has left since the
// sampler verified it.
func (o *options) fate(ip netip.Addr) (roundTrip time.Duration, gone bool) {
	if world.Hostile(ip) {
		return fastest, false
	}
	random := rand.New(rand.NewPCG(o.Seed, uint64(binary.BigEndian.Uint32(ip.AsSlice()))))
	return fastest + time.Duration(random.Int64N(int64(slowest-fastest))), random.Float64() < o.gone
}

func (f *far) run(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { _ = f.socket.Close() })()
	go func() {
		for sleepUntil(ctx, time.Now().Add(time.Second)) {
			f.reap()
		}
	}()
	for packet := make([]byte, 2048); ; {
		n, control, from, err := f.socket.ReadFrom(packet)
		if err != nil {
			f.fail(err)
			return
		}
		if from.(*net.UDPAddr).AddrPort() != f.application {
			continue
		}
		f.bytes.Add(int64(headerBytes + n))
		ip, _ := netip.AddrFromSlice(control.Dst.To4())
		if _, gone := f.fate(ip); !gone {
			h := f.hostAt(ip)
			h.put(h.in, packet[:n])
		}
	}
}

func (f *far) hostAt(ip netip.Addr) *farHost {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[ip]; h != nil {
		return h
	}
	roundTrip, _ := f.fate(ip)
	loss := f.loss
	if world.Hostile(ip) {
		loss = 0
	}
	source, to := &ipv4.ControlMessage{Src: ip.AsSlice()}, net.UDPAddrFromAddrPort(f.application)
	h := &farHost{path: newPath(netip.AddrPortFrom(ip, f.port), f.application, roundTrip, loss, func(packet []byte) {
		f.bytes.Add(int64(headerBytes + len(packet)))
		_, _ = f.socket.WriteTo(packet, source, to) // shows as a lost packet
	})}
	h.start = sync.OnceValues(h.assemble)
	f.hosts[ip] = h
	go func() {
		if _, err := h.start(); err != nil {
			f.fail(err)
		}
	}()
	return h
}

func (f *far) reap() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ip, h := range f.hosts {
		if h.calling.Load() || time.Since(time.Unix(0, h.lastUsed.Load())) < idleTime {
			continue
		}
		if made, err := h.start(); err == nil && len(made.Network().Conns()) == 0 {
			delete(f.hosts, ip)
			go func() {
				for _, part := range h.parts {
					_ = part.Close()
				}
			}()
		}
	}
}

// assemble makes a host with QUIC, identify and a voter. All that libp2p.New adds
// to those would keep the harness from making a hundred a second.
func (h *farHost) assemble() (host.Host, error) {
	key, id := identity(h.local.Addr())
	store, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, err
	}
	bus := eventbus.NewBus()
	s, err := swarm.NewSwarm(id, store, bus)
	if err != nil {
		return nil, err
	}
	reuse, err := quicreuse.NewConnManager(quic.StatelessResetKey{}, quic.TokenGeneratorKey{},
		quicreuse.OverrideListenUDP(func(string, *net.UDPAddr) (net.PacketConn, error) { return h.path, nil }),
		quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return h, nil }))
	if err != nil {
		return nil, err
	}
	transport, err := libp2pquic.NewTransport(key, reuse, nil, nil, nil)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(store.AddPrivKey(id, key), store.AddPubKey(id, key.GetPublic()), s.AddTransport(transport)); err != nil {
		return nil, err
	}
	made := blankhost.NewBlankHost(s, blankhost.WithEventBus(bus))
	made.SetStreamHandler(voteProtocol, func(stream network.Stream) {
		defer stream.Close()
		if _, err := io.ReadAll(stream); err == nil {
			_, _ = stream.Write(append([]byte{0}, vote...))
		}
	})
	identifier, err := identify.NewIDService(made)
	if err != nil {
		return nil, err
	}
	identifier.Start()
	h.parts = []io.Closer{identifier, made, reuse, store, h.path}
	return made, s.Listen(quicAddr(h.local))
}

// PreferredSourceIPForDestination makes the host dial over its path.
func (h *farHost) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return h.local.Addr().AsSlice(), nil
}

func quicAddr(a netip.AddrPort) ma.Multiaddr {
	addr, _ := quicreuse.ToQuicMultiaddr(net.UDPAddrFromAddrPort(a), quic.Version1) // fails only for another version
	return addr
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return true
	case <-ctx.Done():
		return false
	}
}
