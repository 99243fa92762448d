package peersample

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Half of the nodes spell their seed, and see every sender, as mapped IPv6.
func TestMappedSenderIsTheSamePeer(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := []*testNode{m.start(testAddress(0), member())}
		for i := 1; i < 12; i++ {
			config, mapped := member(), i%2 == 1
			if mapped {
				config.Seeds = append(config.Seeds, asIPv6(testAddress(0)).String())
			}
			n := m.start(testAddress(i), config)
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

// Half of each network's nodes also have a seed in the other, as after an
// address has been reused.
func TestNetworksStayApart(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		const size = 10
		var networks [2][]*testNode
		for side, name := range []string{"left", "right"} {
			for i := range size {
				seeds := []string{testAddress(side * size).String(), testAddress((1-side)*size + i).String()}
				config := Config{Network: name, Private: true, Seeds: seeds[:1+i%2]}
				networks[side] = append(networks[side], m.start(testAddress(side*size+i), config))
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

func TestLoopWakesSoonerUnderFloodAndThenCalmsDown(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n, flooder := m.start(testAddress(0), member()), m.listen(testAddress(1))
		junk := slices.Repeat([]Packet{{Remote: n.addr, Data: []byte("junk")}}, 20)
		flood := func(span time.Duration) (lost int) {
			for range span / time.Millisecond {
				_, _ = flooder.WriteBatch(junk)
				time.Sleep(time.Millisecond)
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			lost, n.port.overflow = n.port.overflow, 0
			return lost
		}
		early := flood(500 * time.Millisecond)
		log := n.logs.String()
		if lost := flood(2 * time.Second); lost > 0 {
			t.Errorf("%d of 40,000 packets overflowed the socket", lost)
		}
		time.Sleep(time.Second)
		before := n.Status().Counters
		time.Sleep(10 * time.Second)
		if wakeups := n.Status().Counters.Wakeups - before.Wakeups; wakeups > 110 {
			t.Errorf("%d wake-ups in 10 idle seconds", wakeups)
		}
		if dropped := before.Malformed + before.OtherNetwork; dropped != uint64(50_000-early) || n.logs.String() != log {
			t.Errorf("%d packets counted of %d; log:\n%s", dropped, 50_000-early, &n.logs)
		}
	})
}

func TestCloseEndsEveryCall(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(testAddress(0), member())
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() {
				if err := n.WaitReady(t.Context()); !errors.Is(err, ErrClosed) {
					t.Errorf("WaitReady gave %v", err)
				}
				closeNode(t, n.Node)
			})
		}
		synctest.Wait()
		closeNode(t, n.Node)
		callers.Wait()
		if _, err := n.Sample(1); !errors.Is(err, ErrClosed) || n.Status().Serving || len(m.ports) != 0 {
			t.Errorf("Sample gave %v, and %d sockets are open", err, len(m.ports))
		}
	})
}

func TestANetworkStartsOnTransportsThatDoNotSayWhereAPacketCameIn(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var nodes []*testNode
		for i := range 10 {
			n := m.start(testAddress(i), member())
			m.mu.Lock()
			n.port.blind = true
			m.mu.Unlock()
			nodes = append(nodes, n)
		}
		for _, n := range nodes {
			waitReady(t, n.Node, 10*time.Second)
		}
	})
}
