package peersample

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/clock"
)

// address6 is address for IPv6.
func address6(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0xfd, 3: byte(i + 1), 15: 1}), 7946)
}

// BenchmarkSample times rounds from a full view, in a tight loop unless "paced".
func BenchmarkSample(b *testing.B) {
	kinds := []struct {
		name    string
		address func(int) netip.AddrPort
		keySize int
	}{{"ipv4", address, 0}, {"ipv4-keys", address, 32}, {"ipv6", address6, 0}, {"ipv6-keys", address6, MaxServiceKey}}
	networks := make([][]*testNode, len(kinds))
	for k, kind := range kinds {
		m := newMemNet(b)
		for i := range 250 {
			networks[k] = append(networks[k], m.start(kind.address(i), Config{
				Private: true, Seeds: []string{kind.address(0).String()},
				ServicePort: 9651, ServiceKey: bytes.Repeat([]byte{byte(i)}, kind.keySize),
			}))
		}
	}
	var nodes []*Node
	for _, network := range networks {
		nodes = append(nodes, freeze(b, network))
	}
	for k, n := range nodes {
		b.Run(kinds[k].name, func(b *testing.B) { benchmarkRounds(b, n) })
	}
}

// freeze stops a network, and the clock of the node that it returns. That leaves
// Sample alone on the CPU, with peers that stay fresh. The real clocks are still read.
func freeze(b *testing.B, network []*testNode) *Node {
	n := network[1].Node
	await(b, time.Minute, "the view is full", func() bool {
		status := n.Status()
		return status.Serving && status.VerifiedPrefixes >= 100
	})
	n.stop()
	n.workers.Wait()
	n.clock, n.wallClock = func() time.Duration { return min(0, clock.Now()) }, time.Now
	for _, other := range slices.Delete(network, 1, 2) {
		closeNode(b, other.Node)
	}
	return n
}

func benchmarkRounds(b *testing.B, n *Node) {
	round := func(b *testing.B, buffer []Peer, count int) {
		if _, err := n.SampleInto(buffer, Request{Count: count}); err != nil {
			b.Fatal(err)
		}
	}
	for _, count := range []int{1, 20, 100, MaxCount} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := n.Sample(count); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint(count, "-into"), func(b *testing.B) {
			b.ReportAllocs()
			buffer := make([]Peer, count)
			for b.Loop() {
				round(b, buffer, count)
			}
		})
	}
	// An application sleeps between rounds, and so starts each with cold caches.
	b.Run("20-paced", func(b *testing.B) {
		var took []time.Duration
		for b.Loop() {
			time.Sleep(10 * time.Millisecond)
			began := time.Now()
			round(b, nil, 20)
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.ReportMetric(float64(took[len(took)/2]), "ns/op")
	})
}
