package peersample

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkSample times rounds from a full view, in a tight loop. The node's clock
// is stopped, so that its peers stay fresh while it is alone on the CPU.
func BenchmarkSample(b *testing.B) {
	m := newMemNet(b)
	var others []*testNode
	for i := range 250 {
		config := member()
		config.ServicePort, config.ServiceKey = 9651, bytes.Repeat([]byte{byte(i)}, 32)
		others = append(others, m.start(testAddress(i), config))
	}
	var stopped atomic.Int64
	config := member()
	config.Network, config.Logger = "test", slog.New(slog.DiscardHandler)
	config.Transport = m.listen(testAddress(250))
	config.Clock = func() time.Duration { return cmp.Or(time.Duration(stopped.Load()), time.Since(m.epoch)) }
	n := startReal(b, config)
	await(b, time.Minute, "the view is full", func() bool {
		status := n.Status()
		return status.Serving && status.VerifiedPrefixes >= 100
	})
	stopped.Store(int64(config.Clock()))
	for _, other := range others {
		closeNode(b, other.Node)
	}
	for _, count := range []int{1, 20, 100, MaxCount} {
		for suffix, buffer := range map[string][]Peer{"": nil, "-into": make([]Peer, count)} {
			b.Run(fmt.Sprint(count, suffix), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if _, err := n.SampleInto(buffer, Request{Count: count}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
