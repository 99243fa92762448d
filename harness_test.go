package peersample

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

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// memNet is a lossless network in memory, in the virtual time of a synctest bubble.
type memNet struct {
	t     testing.TB
	epoch time.Time

	mu    sync.Mutex
	ports map[netip.AddrPort]*memPort
	// sent holds when a packet of each kind last left on each path.
	sent map[path]time.Time
	// meddle, if set, may change a packet on its way, or drop it by returning false.
	meddle func(from, to *netip.AddrPort, data []byte) bool
}

type path struct {
	from, to netip.AddrPort
	kind     wire.Kind
}

func inBubble(t *testing.T, test func(t *testing.T, m *memNet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newMemNet(t)) })
}

func newMemNet(t testing.TB) *memNet {
	return &memNet{t: t, epoch: time.Now(), ports: map[netip.AddrPort]*memPort{}, sent: map[path]time.Time{}}
}

func (m *memNet) lastSent(from, to netip.AddrPort, kind wire.Kind) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sent[path{from, to, kind}]
}

// memPort holds as many packets as a stock Linux socket holds full-size ones.
type memPort struct {
	net      *memNet
	addr     netip.AddrPort
	queue    []Packet
	overflow int
	// mapped shows IPv4 addresses as IPv6, as a dual-stack socket does.
	mapped bool
	// blind does not say where a packet was sent to.
	blind bool
	// frozen, if set, stops the node's loop until it is closed.
	frozen chan struct{}
}

const memPortRoom = 184

func (p *memPort) LocalAddr() netip.AddrPort { return p.addr }

func (p *memPort) ReadBatch(packets []Packet) (int, error) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	if frozen := p.frozen; frozen != nil {
		p.frozen = nil
		p.net.mu.Unlock()
		<-frozen
		p.net.mu.Lock()
	}
	n := copy(packets, p.queue)
	p.queue = p.queue[n:]
	for i := 0; i < n && p.blind; i++ {
		packets[i].Local = netip.AddrPort{}
	}
	for i := 0; i < n && p.mapped; i++ {
		packets[i].Remote, packets[i].Local = asIPv6(packets[i].Remote), asIPv6(packets[i].Local)
	}
	return n, nil
}

func asIPv6(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(a.Addr().As16()), a.Port())
}

func (p *memPort) WriteBatch(packets []Packet) (int, error) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	for _, packet := range packets {
		p.net.sent[path{p.addr, packet.Remote, wire.Kind(packet.Data[1])}] = time.Now()
		from := p.addr
		if p.net.meddle != nil && !p.net.meddle(&from, &packet.Remote, packet.Data) {
			continue
		}
		switch to := p.net.ports[packet.Remote]; {
		case to == nil:
		case len(to.queue) == memPortRoom:
			to.overflow++
		default:
			to.queue = append(to.queue, Packet{Remote: from, Local: to.addr, Data: bytes.Clone(packet.Data)})
		}
	}
	return len(packets), nil
}

func (p *memPort) Close() error {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	delete(p.net.ports, p.addr)
	return nil
}

func (m *memNet) listen(addr netip.AddrPort) *memPort {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ports[addr] = &memPort{net: m, addr: addr}
	return m.ports[addr]
}

// testNode is a node whose log can be read and whose clocks can be set.
type testNode struct {
	*Node
	port *memPort
	addr netip.AddrPort
	logs logBuffer
	// wallOffset is added to the wall clock.
	wallOffset atomic.Int64
}

// testAddress gives node i a prefix of its own.
func testAddress(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(i + 1), 0, 1}), 7946)
}

// member is the config of a node that joins through node 0.
func member() Config {
	return Config{Private: true, Seeds: []string{testAddress(0).String()}}
}

func (m *memNet) start(addr netip.AddrPort, config Config) *testNode {
	m.t.Helper()
	return m.startSkewed(addr, config, 0)
}

func (m *memNet) startSkewed(addr netip.AddrPort, config Config, skew time.Duration) *testNode {
	m.t.Helper()
	n := &testNode{port: m.listen(addr), addr: addr}
	n.wallOffset.Store(int64(skew))
	config.Network = cmp.Or(config.Network, "test")
	config.Transport = n.port
	config.Logger = slog.New(slog.NewTextHandler(&n.logs, nil))
	config.Clock = func() time.Duration { return time.Since(m.epoch) + 100*time.Hour + skew }
	config.WallClock = func() time.Time { return time.Now().Add(time.Duration(n.wallOffset.Load())) }
	var err error
	n.Node, err = Start(m.t.Context(), config)
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(func() { closeNode(m.t, n.Node) })
	return n
}

// cluster starts nodes 0 to count-1, and waits until all serve and know each other.
func (m *memNet) cluster(count int) []*testNode {
	m.t.Helper()
	nodes := make([]*testNode, count)
	for i := range nodes {
		nodes[i] = m.start(testAddress(i), member())
	}
	converge(m.t, nodes)
	return nodes
}

// crowd starts nodes that are only there to be sampled, and so draw as little as they may.
// Even so, their signatures are slow under the race detector.
func (m *memNet) crowd(first, count int) {
	m.t.Helper()
	if testing.Short() {
		m.t.Skip("needs many nodes")
	}
	config := member()
	config.DrawsPerSecond = 5
	for i := range count {
		m.start(testAddress(first+i), config)
	}
	time.Sleep(10 * time.Second)
}

// converge waits until each node has returned each of the others, and nobody else.
func converge(t testing.TB, nodes []*testNode) {
	t.Helper()
	ids := map[netip.AddrPort]ID{}
	for _, n := range nodes {
		ids[n.addr] = n.ID()
	}
	seen := map[[2]netip.AddrPort]bool{}
	await(t, 2*time.Minute, "every node has returned every other", func() bool {
		for _, n := range nodes {
			peers, _ := n.Sample(20)
			for _, p := range peers {
				if p.Addr == n.addr || ids[p.Addr] != p.ID {
					t.Fatalf("%v returned %v with key %v", n.addr, p.Addr, p.ID)
				}
				seen[[2]netip.AddrPort{n.addr, p.Addr}] = true
			}
		}
		return len(seen) == len(nodes)*(len(nodes)-1)
	})
}

// await polls four times a second, as a client would.
func await(t testing.TB, limit time.Duration, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !done(); time.Sleep(250 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("not within %v: %s", limit, what)
		}
	}
}

// during calls f four times a second.
func during(span time.Duration, f func()) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		f()
	}
}

func waitReady(t testing.TB, n *Node, limit time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if err := n.WaitReady(ctx); err != nil {
		t.Fatalf("%v\n%+v", err, n.Status())
	}
}

func sample(t testing.TB, n *Node) []Peer {
	t.Helper()
	peers, err := n.Sample(20)
	if err != nil || len(peers) != 20 {
		t.Fatalf("%d peers, error %v\n%+v", len(peers), err, n.Status())
	}
	return peers
}

func closeNode(t testing.TB, n *Node) {
	t.Helper()
	if err := n.Close(); err != nil {
		t.Error(err)
	}
}

func wantText(t testing.TB, got any, want string) {
	t.Helper()
	if text := fmt.Sprint(got); !strings.Contains(text, want) {
		t.Errorf("no %q in: %s", want, text)
	}
}

type logBuffer struct {
	mu    sync.Mutex
	lines bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lines.Write(line)
}

func (b *logBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lines.String()
}

func fixedName(addrs ...netip.Addr) Resolver {
	return resolverFunc(func(context.Context, string) ([]netip.Addr, error) { return addrs, nil })
}

type resolverFunc func(ctx context.Context, host string) ([]netip.Addr, error)

func (f resolverFunc) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	return f(ctx, host)
}

func (m *memNet) setMeddler(meddle func(from, to *netip.AddrPort, data []byte) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.meddle = meddle
}

// returns reports whether a round of any of the nodes holds the peer.
func returns(nodes []*testNode, id ID) bool {
	return slices.ContainsFunc(nodes, func(n *testNode) bool {
		peers, _ := n.Sample(20)
		return slices.ContainsFunc(peers, func(p Peer) bool { return p.ID == id })
	})
}
