package node

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// BenchmarkSample times rounds from a full view, in a tight loop. The node's clock
// is stopped, so that its peers stay fresh while it is alone on the CPU.
func BenchmarkSample(b *testing.B) {
	m := harness.NewNetwork(b)
	var others []*harness.Node
	for i := range 250 {
		config := harness.Member()
		config.ServicePort, config.ServiceKey = 9651, bytes.Repeat([]byte{byte(i)}, 32)
		others = append(others, m.Start(harness.Address(i), config))
	}
	var stopped atomic.Int64
	config := harness.Member()
	config.Network, config.Logger = "test", slog.New(slog.DiscardHandler)
	config.Transport = m.Listen(harness.Address(250))
	config.Clock = func() time.Duration { return cmp.Or(time.Duration(stopped.Load()), time.Since(m.Epoch)) }
	n := startReal(b, config)
	harness.Await(b, time.Minute, "the view is full", func() bool {
		status := n.Status()
		return status.Serving && status.VerifiedPrefixes >= 100
	})
	stopped.Store(int64(config.Clock()))
	for _, other := range others {
		harness.CloseNode(b, other.Node)
	}
	for _, count := range []int{1, 20, 100, peersample.MaxCount} {
		for suffix, buffer := range map[string][]peersample.Peer{"": nil, "-into": make([]peersample.Peer, count)} {
			b.Run(fmt.Sprint(count, suffix), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if _, err := n.SampleInto(buffer, peersample.Request{Count: count}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
