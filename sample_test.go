package peersample

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

func TestRoundsCarrySignedDetails(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var nodes []*testNode
		for i := range 10 {
			config := member()
			config.ServicePort, config.ServiceKey = uint16(9000+i), bytes.Repeat([]byte{byte(i)}, 55+i)
			nodes = append(nodes, m.start(testAddress(i), config))
		}
		converge(t, nodes)
		round, err := nodes[0].SampleRound(Request{Count: MaxCount, MinDistinct: MinPeers})
		if err != nil || len(round.Peers) != MaxCount || round.Partial || round.Reach < DefaultMinReach {
			t.Fatalf("%d peers, partial %v, reach %v, error %v", len(round.Peers), round.Partial, round.Reach, err)
		}
		distinct := map[Prefix]bool{}
		for _, p := range round.Peers {
			i := int(p.Addr.Addr().As4()[1]) - 1
			distinct[p.Prefix] = true
			if p.ServiceAddr() != netip.AddrPortFrom(p.Addr.Addr(), uint16(9000+i)) || p.Prefix.Range != netip.PrefixFrom(p.Addr.Addr(), 16).Masked() ||
				!bytes.Equal(p.ServiceKey.Bytes(), bytes.Repeat([]byte{byte(i)}, 55+i)) {
				t.Fatalf("node %d came back as %+v", i, p)
			}
		}
		if round.Distinct != len(distinct) {
			t.Errorf("Distinct is %d, and the round has %d prefixes", round.Distinct, len(distinct))
		}
		if _, err := nodes[0].SampleRound(Request{Count: 10, MinDistinct: 10}); !errors.Is(err, ErrTooFewPeers) {
			t.Errorf("10 distinct peers of 9 gave %v", err)
		}
		for _, bad := range []Request{{}, {Count: -1}, {Count: 5_000_000}, {Count: 5, MinDistinct: 6}, {Count: 5, MinDistinct: -1}} {
			if _, err := nodes[0].SampleRound(bad); !errors.Is(err, ErrInvalidRequest) {
				t.Errorf("%+v gave %v", bad, err)
			}
		}
	})
}

// Two nodes share each prefix, so that guests are dealt too.
func TestRoundsKeepTheirOwnServiceKeys(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		keys := map[ID][]byte{}
		var n *testNode
		for i := range 24 {
			config := member()
			config.ServiceKey = bytes.Repeat([]byte{byte(i)}, i%3*MaxServiceKey/2)
			n = m.start(netip.AddrPortFrom(testAddress(i/2).Addr(), testAddress(0).Port()+uint16(i%2)), config)
			keys[n.ID()] = config.ServiceKey
		}
		waitReady(t, n.Node, time.Minute)
		var kept []Peer
		during(time.Minute, func() {
			peers := sample(t, n.Node)
			clear(peers[0].ServiceKey.Bytes())
			kept = append(kept, peers...)
		})
		for _, p := range kept {
			if !bytes.Equal(p.ServiceKey.Bytes(), keys[p.ID]) {
				t.Fatalf("%v has the key %v, want %x", p.Addr, p.ServiceKey, keys[p.ID])
			}
		}
	})
}

// This test is not parallel, since allocations are counted for the whole process.
func TestRoundAllocatesOnceOrReusesABuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMemNet(t).cluster(10)[1]
		synctest.Wait()
		if got := testing.AllocsPerRun(100, func() { _, _ = n.Sample(20) }); got != 1 {
			t.Errorf("Sample made %v allocations", got)
		}
		oldKey, _ := NewServiceKey([]byte("left over"))
		buffer := slices.Repeat([]Peer{{Prefix: Prefix{AS: 1}, ServicePort: 1, ServiceKey: oldKey}}, 20)
		if got := testing.AllocsPerRun(100, func() { _, _ = n.SampleInto(buffer[:0], Request{Count: 20}) }); got != 0 {
			t.Errorf("SampleInto made %v allocations", got)
		}
		for _, p := range buffer {
			if !p.Addr.IsValid() || p.Prefix.AS != 0 || p.ServiceAddr().IsValid() || p.ServiceKey != (ServiceKey{}) {
				t.Fatalf("the old round shows in %+v", p)
			}
		}
	})
}

func TestWallClocksChangeNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		var nodes []*testNode
		for i := range 12 {
			nodes = append(nodes, m.startSkewed(testAddress(i), member(), time.Duration(i%3-1)*24*time.Hour))
		}
		converge(t, nodes)
		for _, step := range []time.Duration{time.Hour, -2 * time.Hour} {
			for _, n := range nodes[:6] {
				n.wallOffset.Add(int64(step))
			}
			during(35*time.Second, func() {
				for _, n := range nodes {
					for _, p := range sample(t, n.Node) {
						left := p.ExpiresAt.Sub(n.config.WallClock())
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
func TestNoPeerFromBeforeASuspendIsReturned(t *testing.T) {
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

func TestClientsRoundsAreIndependentWhateverOthersAsk(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 199)
		n := m.start(testAddress(199), member())
		waitReady(t, n.Node, time.Minute)
		time.Sleep(20 * time.Second)
		client, other := n.NewClient(), n.NewClient()
		// overlap returns how many peers the client's successive rounds share.
		overlap := func(otherCount int) float64 {
			var last []Peer
			shared, rounds := 0, 0
			during(12*time.Second, func() {
				peers, err := client.Sample(20)
				_, otherErr := other.Sample(otherCount)
				if err = errors.Join(err, otherErr); err != nil {
					t.Fatal(err)
				}
				for _, p := range peers {
					if slices.ContainsFunc(last, func(q Peer) bool { return p.ID == q.ID }) {
						shared++
					}
				}
				last, rounds = peers, rounds+1
			})
			return float64(shared) / float64(rounds)
		}
		// The margin is over four standard errors. One shared client adds about 3.
		const margin, independent = 1.5, 20 * 20 / 199.0
		quiet, busy := overlap(1), overlap(400)
		if quiet > independent+margin || busy > quiet+margin {
			t.Errorf("successive rounds share %.1f peers, and %.1f beside a busy client", quiet, busy)
		}
	})
}
