package peersample

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/wire"
)

func TestFieldCase02PrivateNetworkNamesTheSetting(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.start(address(0), member())
		n := m.start(address(1), Config{Seeds: member().Seeds})
		time.Sleep(time.Minute)
		status := n.Status()
		wantText(t, status.Advice, "--private")
		if got := strings.Count(n.logs.String(), "ignoring private addresses; a private network needs the setting private"); got != 1 {
			t.Errorf("%d warnings, want 1:\n%s", got, &n.logs)
		}
		wantText(t, status.Seeds[0].State, string(SeedNotAdmitted))
		for kind := wire.Ping; kind <= wire.Push; kind++ {
			if !m.lastSent(n.addr, address(0), kind).IsZero() {
				t.Errorf("the private seed was sent a packet of kind %d", kind)
			}
		}
	})
}

func TestFieldCase02LANInsideOneSubnet(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		startLAN := func(bits int) (nodes []*testNode) {
			for i := range 10 {
				addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, byte(i + 1)}), 7946)
				nodes = append(nodes, m.start(addr, Config{Private: true, IPv4PrefixBits: bits, Seeds: []string{"192.168.1.1:7946"}}))
			}
			return nodes
		}
		nodes := startLAN(0)
		time.Sleep(45 * time.Second)
		wantText(t, nodes[1].Status().Advice, "set the prefix length to 32")
		for _, n := range nodes {
			closeNode(t, n.Node)
		}
		nodes = startLAN(32)
		converge(t, nodes)
		if p := sample(t, nodes[1].Node)[0]; p.Prefix.String() != p.Addr.Addr().String()+"/32" {
			t.Errorf("%v is in %v", p.Addr, p.Prefix)
		}
	})
}

// Half of the nodes spell their seed, and see every sender, as mapped IPv6.
func TestFieldCase03MappedSenderIsTheSamePeer(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := []*testNode{m.start(address(0), member())}
		for i := 1; i < 12; i++ {
			config, mapped := member(), i%2 == 1
			if mapped {
				config.Seeds = append(config.Seeds, asIPv6(address(0)).String())
			}
			n := m.start(address(i), config)
			m.mu.Lock()
			n.port.mapped = mapped
			m.mu.Unlock()
			nodes = append(nodes, n)
		}
		converge(t, nodes)
		for _, n := range nodes {
			if round, err := n.SampleRound(Request{Count: 100}); err != nil || round.Distinct != len(nodes)-1 {
				t.Errorf("%v has %d prefixes for %d peers (%v)", n.addr, round.Distinct, len(nodes)-1, err)
			}
		}
	})
}

func TestFieldCase05DamagedFiles(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		config := member()
		config.StateDir = t.TempDir()
		n := m.start(address(10), config)
		id := n.ID()
		for name, damage := range map[string]func([]byte) []byte{
			"cut":     func(b []byte) []byte { return b[:len(b)/2] },
			"zeroed":  func(b []byte) []byte { return make([]byte, len(b)) },
			"flipped": func(b []byte) []byte { b = bytes.Clone(b); b[len(b)-9] ^= 4; return b },
		} {
			waitReady(t, n.Node, 30*time.Second)
			closeNode(t, n.Node)
			memory := rewrite(t, filepath.Join(config.StateDir, "memory"), damage)
			rewrite(t, filepath.Join(config.StateDir, "key"), damage)

			n = m.start(address(10), config)
			wantText(t, &n.logs, "memory is damaged")
			wantText(t, &n.logs, "repaired one copy of the key")
			if aside, _ := os.ReadFile(filepath.Join(config.StateDir, "memory.damaged")); !bytes.Equal(aside, memory) {
				t.Errorf("%s: the memory was not set aside", name)
			}
			if n.ID() != id {
				t.Fatalf("%s: the key changed", name)
			}
		}
		waitReady(t, n.Node, 30*time.Second)
		closeNode(t, n.Node)

		for _, name := range []string{"key", "key.copy"} {
			rewrite(t, filepath.Join(config.StateDir, name), func([]byte) []byte { return nil })
		}
		_, err := Start(t.Context(), Config{Network: "test", StateDir: config.StateDir, Transport: m.listen(address(10))})
		wantText(t, err, "key cannot be read")
	})
}

func rewrite(t *testing.T, path string, change func([]byte) []byte) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err == nil {
		data = change(data)
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestFieldCase06WallClocksChangeNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var nodes []*testNode
		for i := range 12 {
			nodes = append(nodes, m.startSkewed(address(i), member(), time.Duration(i%3-1)*24*time.Hour))
		}
		converge(t, nodes)
		for _, step := range []time.Duration{time.Hour, -2 * time.Hour} {
			for _, n := range nodes[:6] {
				n.wallOffset.Add(int64(step))
			}
			during(35*time.Second, func() {
				for _, n := range nodes {
					for _, p := range sample(t, n.Node) {
						left := p.ExpiresAt.Sub(n.wallClock())
						if p.Age < time.Since(m.lastSent(n.addr, p.Addr, wire.Challenge))-time.Second || left != 30*time.Second-p.Age || left <= 0 {
							t.Fatalf("age %v, with %v left", p.Age, left)
						}
					}
				}
			})
		}
		converge(t, nodes)
	})
}

// The node is stopped with answers waiting in its socket, and is asked for
// samples both before its loop runs again and after.
func TestFieldCase07NoPeerFromBeforeASuspend(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.cluster(12)[5]
		frozen := make(chan struct{})
		m.mu.Lock()
		n.port.frozen = frozen
		m.mu.Unlock()
		time.Sleep(time.Minute)
		resumed := time.Now()
		peers, err := n.Sample(20)
		close(frozen)
		if err == nil {
			t.Fatalf("returned %v before any packet could be sent", peers)
		}
		served := 0
		during(30*time.Second, func() {
			peers, _ := n.Sample(20)
			served = len(peers)
			for _, p := range peers {
				if p.Age > time.Since(resumed) || m.lastSent(n.addr, p.Addr, wire.Challenge).Before(resumed) || m.lastSent(p.Addr, n.addr, wire.Answer).Before(resumed) {
					t.Fatalf("%v, aged %v, was not verified since the suspend", p.Addr, p.Age)
				}
			}
		})
		if served == 0 {
			t.Fatalf("not serving 30 s after the suspend: %+v", n.Status())
		}
	})
}

func TestFieldCase15BadSeedsNeverStopANode(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		var returned atomic.Bool
		var deafCalls atomic.Int32
		release := make(chan struct{})
		defer close(release)
		config := Config{
			Private:  true,
			StateDir: t.TempDir(),
			Seeds:    []string{"deaf.test:1", "hung.test:1", "missing.test:1", "late.test:7946", address(99).String()},
			Resolver: resolverFunc(func(ctx context.Context, host string) ([]netip.Addr, error) {
				switch {
				case host == "deaf.test":
					deafCalls.Add(1)
					<-release
				case host == "hung.test":
					<-ctx.Done()
					return nil, ctx.Err()
				case host == "late.test" && returned.Load():
					return []netip.Addr{address(0).Addr()}, nil
				}
				return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
			}),
		}
		began := time.Now()
		n := m.start(address(10), config)
		if state := n.Status().Seeds[0].State; time.Since(began) != 0 || state != SeedResolving {
			t.Errorf("Start took %v, and the first seed is %s", time.Since(began), state)
		}
		time.Sleep(2 * time.Minute)
		status := n.Status()
		for i, want := range []string{"no answer in", "no answer in", "no such host", "no such host", string(SeedSilent)} {
			wantText(t, status.Seeds[i], want)
		}
		if warnings := strings.Count(n.logs.String(), "cannot resolve"); status.Serving || warnings != 4 || deafCalls.Load() != 1 {
			t.Errorf("serving: %v; %d questions to the deaf resolver; log:\n%s", status.Serving, deafCalls.Load(), &n.logs)
		}

		returned.Store(true)
		waitReady(t, n.Node, time.Minute)
		closeNode(t, n.Node)

		// At a new address, which nobody will call, only saved peers can bring it in.
		returned.Store(false)
		waitReady(t, m.start(address(11), config).Node, 30*time.Second)
	})
}

// The missing name may be that of the only honest seed.
func TestFieldCase15MissingNameIsWaitedFor(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.cluster(10)
		config := member()
		config.Seeds = append(config.Seeds, "missing.test:1")
		config.Resolver = resolverFunc(func(_ context.Context, host string) ([]netip.Addr, error) {
			return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
		})
		n := m.start(address(10), config)
		time.Sleep(45 * time.Second)
		if n.Status().Serving {
			t.Error("it serves without having waited")
		}
		wantText(t, n.Status().Advice, "Wait up to a minute: a seed whose name does not resolve")
		waitReady(t, n.Node, 15*time.Second)
	})
}

func TestFieldCase15JoinsWhenADeadSeedReturns(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(address(10), member())
		time.Sleep(time.Hour)
		wantText(t, n.Status().Advice, "No seed answers")
		for i := range 10 {
			m.start(address(i), member())
		}
		waitReady(t, n.Node, time.Minute)
	})
}

func TestFieldCase16NodesOutliveTheirOneSeed(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(21)
		closeNode(t, nodes[0].Node)
		during(time.Minute, func() {
			for _, n := range nodes[1:] {
				sample(t, n.Node)
			}
		})
		converge(t, nodes[1:])
	})
}

func TestFieldCase16FourNodesAreToldThatEightAreNeeded(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var nodes []*testNode
		for i := range 4 {
			nodes = append(nodes, m.start(address(i), member()))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := nodes[0].WaitReady(ctx); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrTooFewPeers) {
			t.Errorf("WaitReady gave %v", err)
		}
		for _, n := range nodes {
			_, err := n.Sample(20)
			wantText(t, err, "too_few_peers: 3 verified prefixes, need 8")
			wantText(t, n.Status().Advice, "8 different prefixes are needed and 3 answer")
		}
	})
}

// Half of each network's nodes also have a seed in the other, as after an
// address has been reused.
func TestFieldCase20NetworksStayApart(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		const size = 10
		var networks [2][]*testNode
		for side, name := range []string{"left", "right"} {
			for i := range size {
				seeds := []string{address(side * size).String(), address((1-side)*size + i).String()}
				config := Config{Network: name, Private: true, Seeds: seeds[:1+i%2]}
				networks[side] = append(networks[side], m.start(address(side*size+i), config))
			}
		}
		converge(t, networks[0])
		converge(t, networks[1])
		for _, left := range networks[0] {
			for _, right := range networks[1] {
				for _, reply := range []wire.Kind{wire.Cookie, wire.Answer, wire.Peers} {
					if !m.lastSent(left.addr, right.addr, reply).IsZero() || !m.lastSent(right.addr, left.addr, reply).IsZero() {
						t.Fatalf("%v and %v exchanged a reply of kind %d", left.addr, right.addr, reply)
					}
				}
			}
		}
		if !slices.ContainsFunc(networks[0], func(n *testNode) bool { return n.Status().Counters.OtherNetwork > 0 }) {
			t.Error("no packet of the other network was counted")
		}
	})
}
