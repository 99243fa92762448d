package node

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// Half of the nodes spell their seed, and see every sender, as mapped IPv6.
func TestMappedSenderIsTheSamePeer(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := []*harness.Node{m.Start(harness.Address(0), harness.Member())}
		for i := 1; i < 12; i++ {
			config, mapped := harness.Member(), i%2 == 1
			if mapped {
				config.Seeds = append(config.Seeds, harness.AsIPv6(harness.Address(0)).String())
			}
			n := m.Start(harness.Address(i), config)
			m.Mu.Lock()
			n.Port.Mapped = mapped
			m.Mu.Unlock()
			nodes = append(nodes, n)
		}
		harness.Converge(t, nodes)
		for _, n := range nodes {
			if round, err := n.SampleRound(peersample.Request{Count: 100}); err != nil || round.Distinct != len(nodes)-1 {
				t.Errorf("%v has %d prefixes for %d peers (%v)", n.Addr, round.Distinct, len(nodes)-1, err)
			}
		}
	})
}

// Half of each network's nodes also have a seed in the other, as after an
// address has been reused.
func TestNetworksStayApart(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		const size = 10
		var networks [2][]*harness.Node
		for side, name := range []string{"left", "right"} {
			for i := range size {
				seeds := []string{harness.Address(side * size).String(), harness.Address((1-side)*size + i).String()}
				config := peersample.Config{Network: name, Private: true, Seeds: seeds[:1+i%2]}
				networks[side] = append(networks[side], m.Start(harness.Address(side*size+i), config))
			}
		}
		harness.Converge(t, networks[0])
		harness.Converge(t, networks[1])
		for _, left := range networks[0] {
			for _, right := range networks[1] {
				for _, reply := range []wire.Kind{wire.Cookie, wire.Answer, wire.Peers} {
					if !m.LastSent(left.Addr, right.Addr, reply).IsZero() || !m.LastSent(right.Addr, left.Addr, reply).IsZero() {
						t.Fatalf("%v and %v exchanged a reply of kind %d", left.Addr, right.Addr, reply)
					}
				}
			}
		}
		if !slices.ContainsFunc(networks[0], func(n *harness.Node) bool { return n.Status().Counters.OtherNetwork > 0 }) {
			t.Error("no packet of the other network was counted")
		}
	})
}

func TestLoopWakesSoonerUnderFloodAndThenCalmsDown(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n, flooder := m.Start(harness.Address(0), harness.Member()), m.Listen(harness.Address(1))
		junk := slices.Repeat([]peersample.Packet{{Remote: n.Addr, Data: []byte("junk")}}, 20)
		flood := func(span time.Duration) (lost int) {
			for range span / time.Millisecond {
				_, _ = flooder.WriteBatch(junk)
				time.Sleep(time.Millisecond)
			}
			m.Mu.Lock()
			defer m.Mu.Unlock()
			lost, n.Port.Overflow = n.Port.Overflow, 0
			return lost
		}
		early := flood(500 * time.Millisecond)
		log := n.Logs.String()
		if lost := flood(2 * time.Second); lost > 0 {
			t.Errorf("%d of 40,000 packets overflowed the socket", lost)
		}
		time.Sleep(time.Second)
		before := n.Status().Counters
		time.Sleep(10 * time.Second)
		if wakeups := n.Status().Counters.Wakeups - before.Wakeups; wakeups > 110 {
			t.Errorf("%d wake-ups in 10 idle seconds", wakeups)
		}
		if dropped := before.Malformed + before.OtherNetwork; dropped != uint64(50_000-early) || n.Logs.String() != log {
			t.Errorf("%d packets counted of %d; log:\n%s", dropped, 50_000-early, &n.Logs)
		}
	})
}

func TestCloseEndsEveryCall(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(0), harness.Member())
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() {
				if err := n.WaitReady(t.Context()); !errors.Is(err, peersample.ErrClosed) {
					t.Errorf("WaitReady gave %v", err)
				}
				harness.CloseNode(t, n.Node)
			})
		}
		synctest.Wait()
		harness.CloseNode(t, n.Node)
		callers.Wait()
		if _, err := n.Sample(1); !errors.Is(err, peersample.ErrClosed) || n.Status().Serving || len(m.Ports) != 0 {
			t.Errorf("Sample gave %v, and %d sockets are open", err, len(m.Ports))
		}
	})
}

func TestANetworkStartsOnTransportsThatDoNotSayWhereAPacketCameIn(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		var nodes []*harness.Node
		for i := range 10 {
			n := m.Start(harness.Address(i), harness.Member())
			m.Mu.Lock()
			n.Port.Blind = true
			m.Mu.Unlock()
			nodes = append(nodes, n)
		}
		for _, n := range nodes {
			harness.WaitReady(t, n.Node, 10*time.Second)
		}
	})
}
