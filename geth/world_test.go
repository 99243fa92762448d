package geth_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/sha256"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/geth"
	"github.com/tessellate/peersample/test/scripted"
)

// inbound is go-ethereum's flag for a connection that a server has accepted.
const inbound = 1 << 2

// world has real servers in virtual time, whose connections are pipes.
type world struct {
	t *testing.T

	mu        sync.Mutex
	listening map[netip.AddrPort]listener
	servers   []*p2p.Server
}

type listener struct {
	server *p2p.Server
	// late holds back the second thing that the server says, which is its hello.
	late time.Duration
	// stalls passes on nothing after the hellos, and no end of the connection.
	stalls bool
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, listening: map[netip.AddrPort]listener{}}
		t.Cleanup(func() {
			for _, server := range w.servers {
				server.Stop()
			}
			time.Sleep(2 * time.Minute) // for the handshakes that are under way
		})
		test(w)
	})
}

// host is a server, and the address at which it listens.
type host struct {
	*p2p.Server
	at netip.AddrPort
}

func (w *world) start(at netip.Addr, maxPeers int, configure ...func(*p2p.Server)) host {
	h := host{newServer(w.t, at, maxPeers), netip.AddrPortFrom(at, 30303)}
	h.ListenAddr, h.Dialer = "", pipeDialer{w, h.at}
	for _, do := range configure {
		do(h.Server)
	}
	must(w.t, h.Start())
	w.servers = append(w.servers, h.Server)
	w.listen(h.at, listener{server: h.Server})
	return h
}

func (w *world) listen(at netip.AddrPort, l listener) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.listening[at] = l
}

func (w *world) stop(h host) {
	w.listen(h.at, listener{})
	h.Stop()
}

func (h host) node() *enode.Node {
	return enode.NewV4(&h.PrivateKey.PublicKey, h.at.Addr().AsSlice(), int(h.at.Port()), 0)
}

func nodeAt(at netip.Addr) peersample.ID { return sha256.Sum256(at.AsSlice()) }

// naming is what the host's node shows if it publishes this key.
func (h host) naming(key *ecdsa.PrivateKey) peersample.Peer {
	published, _ := peersample.NewServiceKey(geth.ServiceKey(&key.PublicKey))
	return peersample.Peer{
		ID: nodeAt(h.at.Addr()), Addr: netip.AddrPortFrom(h.at.Addr(), 7946),
		Prefix: peersample.Prefix{Range: netip.PrefixFrom(h.at.Addr(), 16).Masked()}, ServicePort: h.at.Port(), ServiceKey: published,
	}
}

func (h host) peer() peersample.Peer { return h.naming(h.PrivateKey) }

// connection returns the host's peer that has the other's key, or nil.
func (h host) connection(other host) *p2p.Peer {
	peers := h.Peers()
	if i := slices.IndexFunc(peers, func(p *p2p.Peer) bool { return p.ID() == other.Self().ID() }); i >= 0 {
		return peers[i]
	}
	return nil
}

func (h host) connectedOf(others []host) (count int) {
	for _, other := range others {
		if h.connection(other) != nil {
			count++
		}
	}
	return count
}

// run runs a part of the adapter until the test ends.
func (w *world) run(part func(context.Context) error) {
	ended := make(chan struct{})
	w.t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		if err := part(w.t.Context()); w.t.Context().Err() == nil {
			w.t.Error(err)
		}
	}()
}

func (w *world) follow(h host) scripted.Source {
	source := make(scripted.Source)
	w.run(func(ctx context.Context) error { return geth.Follow(ctx, h.Server, source) })
	return source
}

// tell returns once the follower has hung up on those who have gone.
func tell(source scripted.Source, peers ...peersample.Peer) {
	for range 2 {
		source <- peersample.Neighbourhood{Peers: peers}
	}
}

func (w *world) gate(h host) {
	w.run(func(ctx context.Context) error { return geth.Gate(ctx, h.Server, nil) })
}

// callers starts servers that keep calling h, a second apart.
func (w *world) callers(h host, count int, at func(int) netip.Addr, before ...func(*enode.Node)) (callers []host) {
	for i := range count {
		caller := w.start(at(i), 3)
		for _, do := range before {
			do(caller.node())
		}
		caller.AddPeer(h.node())
		callers = append(callers, caller)
		time.Sleep(time.Second)
	}
	return callers
}

type pipeDialer struct {
	*world
	from netip.AddrPort
}

func (d pipeDialer) Dial(_ context.Context, n *enode.Node) (net.Conn, error) {
	// A server's own pauses between dials go by real time, so here its first must not overtake the end of the last connection.
	time.Sleep(10 * time.Millisecond)
	to, _ := n.TCPEndpoint()
	d.mu.Lock()
	l := d.listening[to]
	d.mu.Unlock()
	if l.server == nil {
		return nil, errors.New("connection refused")
	}
	caller, near := net.Pipe()
	called, far := net.Pipe()
	go carry(near, far, 0, l.stalls)
	go carry(far, near, l.late, l.stalls)
	go func() { _ = l.server.SetupConn(addressed{called, d.from}, inbound, nil) }()
	return addressed{caller, to}, nil
}

// carry takes each write at once, as a socket's buffer does, and passes it on. The second is late.
func carry(from, to net.Conn, late time.Duration, stalls bool) {
	writes := make(chan []byte, 64)
	go func() {
		defer close(writes)
		for {
			data := make([]byte, 2048)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			writes <- data[:n]
		}
	}()
	if !stalls {
		defer to.Close()
	}
	count := 0
	for data := range writes {
		if count++; count == 2 {
			time.Sleep(late)
		}
		if !stalls || count <= 2 {
			_, _ = to.Write(data)
		}
	}
}

type addressed struct {
	net.Conn
	remote netip.AddrPort
}

func (c addressed) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }
