// Package harness runs real nodes in virtual time, for the tests of the library and of all that stands on it.
// A [Network] joins a few nodes in memory. [Puppets] play a large network to one node.
package harness

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/internal/testnet"
)

// Network is a lossless network in memory, in the virtual time of a synctest bubble.
// Its nodes' randomness follows -seed, and no two step at one instant, so that most runs repeat.
// For one that always does, and has attackers, use peersampletest.
type Network struct {
	T      testing.TB
	Epoch  time.Time
	starts atomic.Uint64

	// Its Mu also guards what follows.
	*testnet.Network
	// pollDelay is how long the packets of polls take.
	pollDelay time.Duration
	// Delay is how long any other takes, and is added for those too.
	Delay time.Duration
	// sent holds when a packet of each kind last left on each path.
	sent map[path]time.Time
	// meddle, if set, may change a packet on its way, or drop it by returning false.
	meddle func(from, to *netip.AddrPort, data []byte) bool
}

type path struct {
	from, to netip.AddrPort
	kind     wire.Kind
}

func InBubble(t *testing.T, test func(t *testing.T, m *Network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, NewNetwork(t)) })
}

func NewNetwork(t testing.TB) *Network {
	m := &Network{T: t, Epoch: time.Now(), sent: map[path]time.Time{}}
	m.Network = testnet.New(m.route)
	return m
}

func (m *Network) LastSent(from, to netip.AddrPort, kind wire.Kind) time.Time {
	m.Mu.Lock()
	defer m.Mu.Unlock()
	return m.sent[path{from, to, kind}]
}

// Split parts the nodes before the nth from the rest, until the meddler is replaced.
func (m *Network) Split(n int) {
	left := func(a *netip.AddrPort) bool { return a.Compare(Address(n)) < 0 }
	m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool { return left(from) == left(to) })
}

// route gives a packet to the meddler, and then to its port.
func (m *Network) route(port *Port, packet peersample.Packet) {
	from, kind := port.Addr, wire.Kind(packet.Data[1])
	m.sent[path{from, packet.Remote, kind}] = time.Now()
	if m.meddle != nil && !m.meddle(&from, &packet.Remote, packet.Data) {
		return
	}
	delay := m.Delay
	if kind.IsPoll() {
		delay += m.pollDelay
	}
	if to := m.Ports[packet.Remote]; to != nil {
		to.Post(peersample.Packet{Remote: from, Local: to.Addr, Data: packet.Data}, delay)
	}
}

type Port = testnet.Port

var AsIPv6 = testnet.AsIPv6

type seededPort struct {
	*Port
	nth uint64
}

func (p seededPort) Replay() driver.Replay { return replay(p.nth) }

// Node is a node whose log can be read and whose clocks can be set.
type Node struct {
	*peersample.Node
	Config peersample.Config
	Port   *Port
	Addr   netip.AddrPort
	Logs   LogBuffer
	// WallOffset is added to the wall clock.
	WallOffset atomic.Int64
}

// Address gives node i a prefix of its own.
func Address(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(i + 1), 0, 1}), 7946)
}

// Member is the config of a node that joins through node 0.
func Member() peersample.Config {
	return peersample.Config{Private: true, Seeds: []string{Address(0).String()}}
}

// StartTakes sets a node's steps apart from those of the next node, and from the test's calls.
const StartTakes = time.Microsecond

func (m *Network) Start(addr netip.AddrPort, config peersample.Config) *Node {
	m.T.Helper()
	return m.StartSkewed(addr, config, 0)
}

func (m *Network) StartSkewed(addr netip.AddrPort, config peersample.Config, skew time.Duration) *Node {
	m.T.Helper()
	n := &Node{Port: m.Listen(addr), Addr: addr}
	n.WallOffset.Store(int64(skew))
	config.Network = cmp.Or(config.Network, "test")
	config.Transport = seededPort{n.Port, m.starts.Add(1)}
	config.Logger = slog.New(slog.NewTextHandler(&n.Logs, nil))
	config.Clock = func() time.Duration { return time.Since(m.Epoch) + 100*time.Hour + skew }
	config.WallClock = func() time.Time { return time.Now().Add(time.Duration(n.WallOffset.Load())) }
	n.Config = config
	var err error
	n.Node, err = peersample.Start(m.T.Context(), config)
	if err != nil {
		m.T.Fatal(err)
	}
	m.T.Cleanup(func() { CloseNode(m.T, n.Node) })
	time.Sleep(StartTakes)
	return n
}

// Cluster starts nodes 0 to count-1, and waits until all serve and know each other.
func (m *Network) Cluster(count int) []*Node {
	m.T.Helper()
	nodes := make([]*Node, count)
	for i := range nodes {
		nodes[i] = m.Start(Address(i), Member())
	}
	Converge(m.T, nodes)
	return nodes
}

// Crowd starts nodes that are only there to be sampled, and so draw as little as they may.
// Even so, their signatures are slow under the race detector.
func (m *Network) Crowd(first, count int) {
	m.T.Helper()
	if testing.Short() {
		m.T.Skip("needs many nodes")
	}
	config := Member()
	config.DrawsPerSecond = 5
	for i := range count {
		m.Start(Address(first+i), config)
	}
	time.Sleep(10 * time.Second)
}

// Converge waits until each node has returned each of the others, and nobody else.
func Converge(t testing.TB, nodes []*Node) {
	t.Helper()
	ids := map[netip.AddrPort]peersample.ID{}
	for _, n := range nodes {
		ids[n.Addr] = n.ID()
	}
	seen := map[[2]netip.AddrPort]bool{}
	Await(t, 2*time.Minute, "every node has returned every other", func() bool {
		for _, n := range nodes {
			peers, _ := n.Sample(20)
			for _, p := range peers {
				if p.Addr == n.Addr || ids[p.Addr] != p.ID {
					t.Fatalf("%v returned %v with key %v", n.Addr, p.Addr, p.ID)
				}
				seen[[2]netip.AddrPort{n.Addr, p.Addr}] = true
			}
		}
		return len(seen) == len(nodes)*(len(nodes)-1)
	})
}

// Await polls four times a second, as a client would. In a bubble it does so between
// the nodes' steps, so that what done has seen still holds for the test's next call.
func Await(t testing.TB, limit time.Duration, what string, done func() bool) {
	t.Helper()
	time.Sleep(time.Nanosecond)
	for deadline := time.Now().Add(limit); !done(); time.Sleep(250 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("not within %v: %s", limit, what)
		}
	}
}

// During calls f four times a second.
func During(span time.Duration, f func()) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		f()
	}
}

func WaitReady(t testing.TB, n *peersample.Node, limit time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if err := n.WaitReady(ctx); err != nil {
		t.Fatalf("%v\n%+v", err, n.Status())
	}
}

func Sample(t testing.TB, n *peersample.Node) []peersample.Peer {
	t.Helper()
	peers, err := n.Sample(20)
	if err != nil || len(peers) != 20 {
		t.Fatalf("%d peers, error %v\n%+v", len(peers), err, n.Status())
	}
	return peers
}

func CloseNode(t testing.TB, n *peersample.Node) {
	t.Helper()
	if err := n.Close(); err != nil {
		t.Error(err)
	}
}

func WantText(t testing.TB, got any, want string) {
	t.Helper()
	if text := fmt.Sprint(got); !strings.Contains(text, want) {
		t.Errorf("no %q in: %s", want, text)
	}
}

type LogBuffer struct {
	mu    sync.Mutex
	lines bytes.Buffer
}

func (b *LogBuffer) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lines.Write(line)
}

func (b *LogBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lines.String()
}

func FixedName(addrs ...netip.Addr) peersample.Resolver {
	return ResolverFunc(func(context.Context, string) ([]netip.Addr, error) { return addrs, nil })
}

type ResolverFunc func(ctx context.Context, host string) ([]netip.Addr, error)

func (f ResolverFunc) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	return f(ctx, host)
}

func (m *Network) SetMeddler(meddle func(from, to *netip.AddrPort, data []byte) bool) {
	m.Mu.Lock()
	defer m.Mu.Unlock()
	m.meddle = meddle
}

// Returns reports whether a round of any of the nodes holds the peer.
func Returns(nodes []*Node, id peersample.ID) bool {
	return slices.ContainsFunc(nodes, func(n *Node) bool {
		peers, _ := n.Sample(20)
		return slices.ContainsFunc(peers, func(p peersample.Peer) bool { return p.ID == id })
	})
}
