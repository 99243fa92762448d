package overload

import (
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/test/harness"
)

// swampedPort is a port whose common queue is always full while it is flooded. A packet
// then survives only if its shape is separate, or its sender was expected before the request left.
type swampedPort struct {
	*harness.Port
	t       *testing.T
	flooded atomic.Bool
	queues  atomic.Int32
	// expected says of each expected peer whether it has been written to since.
	expected map[netip.AddrPort]bool
	shapes   []udp.Shape
}

func (p *swampedPort) Separate(shapes ...udp.Shape) error {
	if p.shapes != nil || p.expected != nil {
		p.t.Error("Separate was called twice, or after Expect")
	}
	p.shapes = shapes
	return nil
}

func (p *swampedPort) Merge() error {
	p.shapes, p.expected = nil, nil
	p.queues.Store(0)
	return nil
}

func (p *swampedPort) Inspect() float64 {
	if !p.flooded.Load() {
		return 0
	}
	p.Net.Mu.Lock()
	defer p.Net.Mu.Unlock()
	p.Queue = slices.DeleteFunc(p.Queue, func(packet peersample.Packet) bool {
		return !p.expected[packet.Remote] && !slices.ContainsFunc(p.shapes, func(s udp.Shape) bool {
			return s.Least <= len(packet.Data) && len(packet.Data) <= s.Most && packet.Data[1] == s.Second
		})
	})
	return 1
}

func (p *swampedPort) Expect(peers []netip.AddrPort) error {
	next := map[netip.AddrPort]bool{}
	for _, peer := range peers {
		next[peer] = p.expected[peer]
	}
	p.expected = next
	p.queues.Store(int32(1 + len(next)))
	return nil
}

func (p *swampedPort) WriteBatch(packets []peersample.Packet) (int, error) {
	for _, packet := range packets {
		if _, ok := p.expected[packet.Remote]; ok {
			p.expected[packet.Remote] = true
		}
	}
	return p.Port.WriteBatch(packets)
}

func TestNodeJoinsAndServesThroughASocketThatIsAlwaysFull(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		peers := m.Cluster(30)
		port, config := &swampedPort{Port: m.Listen(harness.Address(30)), t: t}, harness.Member()
		port.flooded.Store(true)
		config.Network, config.Transport, config.Logger = "test", port, slog.New(slog.DiscardHandler)
		config.Clock = func() time.Duration { return time.Since(m.Epoch) }
		n, err := peersample.Start(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer harness.CloseNode(t, n)
		harness.WaitReady(t, n, 15*time.Second)
		samples := 0
		harness.During(time.Minute, func() {
			harness.Sample(t, n)
			for _, peer := range peers {
				if slices.ContainsFunc(harness.Sample(t, peer.Node), func(p peersample.Peer) bool { return p.ID == n.ID() }) {
					samples++
				}
			}
		})
		if due := 240 * 20; samples < due*3/4 {
			t.Errorf("it was in %d of the others' rounds, of %d due", samples, due)
		}
		harness.WantText(t, n.Status().Advice, "socket")

		// A lull between bursts must not put the node back to sleep.
		wakeups := func(span time.Duration) uint64 {
			before := n.Status().Counters.Wakeups
			harness.During(span, func() { harness.Sample(t, n) })
			return (n.Status().Counters.Wakeups - before) / uint64(span/time.Second)
		}
		port.flooded.Store(false)
		if rate := wakeups(25 * time.Second); rate < 60 {
			t.Errorf("%d wake-ups a second just after the flood", rate)
		}
		time.Sleep(10 * time.Second)
		if rate := wakeups(10 * time.Second); rate > 10 || port.queues.Load() > 0 {
			t.Errorf("%d wake-ups a second and %d queues long after the flood", rate, port.queues.Load())
		}

		port.flooded.Store(true)
		harness.During(time.Minute, func() { harness.Sample(t, n) })
	})
}
