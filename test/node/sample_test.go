package node

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/freeze"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

func TestRoundsCarrySignedDetails(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		var nodes []*harness.Node
		for i := range 10 {
			config := harness.Member()
			config.ServicePort, config.ServiceKey = uint16(9000+i), bytes.Repeat([]byte{byte(i)}, 55+i)
			nodes = append(nodes, m.Start(harness.Address(i), config))
		}
		harness.Converge(t, nodes)
		round, err := nodes[0].SampleRound(peersample.Request{Count: peersample.MaxCount, MinDistinct: peersample.MinPeers})
		if err != nil || len(round.Peers) != peersample.MaxCount || round.Partial || round.Reach < peersample.DefaultMinReach {
			t.Fatalf("%d peers, partial %v, reach %v, error %v", len(round.Peers), round.Partial, round.Reach, err)
		}
		distinct := map[peersample.Prefix]bool{}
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
		if _, err := nodes[0].SampleRound(peersample.Request{Count: 10, MinDistinct: 10}); !errors.Is(err, peersample.ErrTooFewPeers) {
			t.Errorf("10 distinct peers of 9 gave %v", err)
		}
		for _, bad := range []peersample.Request{{}, {Count: -1}, {Count: 5_000_000}, {Count: 5, MinDistinct: 6}, {Count: 5, MinDistinct: -1}, {Count: 5, Pace: -1}} {
			if _, err := nodes[0].SampleRound(bad); !errors.Is(err, peersample.ErrInvalidRequest) {
				t.Errorf("%+v gave %v", bad, err)
			}
		}
	})
}

// Two nodes share each prefix, so that guests are dealt too.
func TestRoundsKeepTheirOwnServiceKeys(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		keys := map[peersample.ID][]byte{}
		var n *harness.Node
		for i := range 24 {
			config := harness.Member()
			config.ServiceKey = bytes.Repeat([]byte{byte(i)}, i%3*peersample.MaxServiceKey/2)
			n = m.Start(netip.AddrPortFrom(harness.Address(i/2).Addr(), harness.Address(0).Port()+uint16(i%2)), config)
			keys[n.ID()] = config.ServiceKey
		}
		harness.WaitReady(t, n.Node, time.Minute)
		var kept []peersample.Peer
		harness.During(time.Minute, func() {
			peers := harness.Sample(t, n.Node)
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
		n := harness.NewNetwork(t).Cluster(10)[1]
		synctest.Wait()
		if got := testing.AllocsPerRun(100, func() { _, _ = n.Sample(20) }); got != 1 {
			t.Errorf("Sample made %v allocations", got)
		}
		oldKey, _ := peersample.NewServiceKey([]byte("left over"))
		buffer := slices.Repeat([]peersample.Peer{{Prefix: peersample.Prefix{AS: 1}, ServicePort: 1, ServiceKey: oldKey}}, 20)
		if got := testing.AllocsPerRun(100, func() { _, _ = n.SampleInto(buffer[:0], peersample.Request{Count: 20}) }); got != 0 {
			t.Errorf("SampleInto made %v allocations", got)
		}
		for _, p := range buffer {
			if !p.Addr.IsValid() || p.Prefix.AS != 0 || p.ServiceAddr().IsValid() || p.ServiceKey != (peersample.ServiceKey{}) {
				t.Fatalf("the old round shows in %+v", p)
			}
		}
	})
}

// A step forward may be all that shows of a frozen machine, so the node proves its peers again.
func TestAStepOfTheWallClockCostsAtMostANewProof(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		var nodes []*harness.Node
		for i := range 12 {
			nodes = append(nodes, m.StartSkewed(harness.Address(i), harness.Member(), time.Duration(i%3-1)*24*time.Hour))
		}
		harness.Converge(t, nodes)
		for _, step := range []time.Duration{time.Hour, -2 * time.Hour} {
			for _, n := range nodes[:6] {
				n.WallOffset.Add(int64(step))
				if peers, err := n.Sample(20); step > 0 && err == nil {
					t.Fatalf("after the leap it returns %v", peers)
				}
			}
			if step > 0 {
				time.Sleep(15 * time.Second)
			}
			harness.During(35*time.Second, func() {
				for _, n := range nodes {
					for _, p := range harness.Sample(t, n.Node) {
						left := p.ExpiresAt.Sub(n.Config.WallClock())
						if p.Age < time.Since(m.LastSent(n.Addr, p.Addr, wire.Challenge))-time.Second || left != 30*time.Second-p.Age || left <= 0 {
							t.Fatalf("age %v, with %v left", p.Age, left)
						}
					}
				}
			})
		}
		harness.Converge(t, nodes)
	})
}

// The node is stopped with answers waiting in its socket, and is asked for
// samples both before its loop runs again and after.
func TestNoPeerFromBeforeASuspendIsReturned(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(12)[5]
		frozen := make(chan struct{})
		m.Mu.Lock()
		n.Port.Frozen = frozen
		m.Mu.Unlock()
		time.Sleep(time.Minute)
		resumed := time.Now()
		peers, err := n.Sample(20)
		close(frozen)
		if err == nil {
			t.Fatalf("returned %v before any packet could be sent", peers)
		}
		served := 0
		harness.During(30*time.Second, func() {
			peers, _ := n.Sample(20)
			served = len(peers)
			for _, p := range peers {
				if p.Age-freeze.Unseen > time.Since(resumed) || m.LastSent(n.Addr, p.Addr, wire.Challenge).Before(resumed) || m.LastSent(p.Addr, n.Addr, wire.Answer).Before(resumed) {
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
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		m.Crowd(0, 199)
		n := m.Start(harness.Address(199), harness.Member())
		harness.WaitReady(t, n.Node, time.Minute)
		time.Sleep(20 * time.Second)
		client, other := n.NewClient(), n.NewClient()
		// overlap returns how many peers the client's successive rounds share.
		overlap := func(otherCount int) float64 {
			var last []peersample.Peer
			shared, rounds := 0, 0
			harness.During(12*time.Second, func() {
				peers, err := client.Sample(20)
				_, otherErr := other.Sample(otherCount)
				if err = errors.Join(err, otherErr); err != nil {
					t.Fatal(err)
				}
				for _, p := range peers {
					if slices.ContainsFunc(last, func(q peersample.Peer) bool { return p.ID == q.ID }) {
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
