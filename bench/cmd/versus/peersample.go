package main

import (
	"context"
	"log/slog"
	"net/netip"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

const (
	// maxDatagram is more than any packet of the protocol.
	maxDatagram = 1280
	// seedNodes is how many honest nodes the others start from.
	seedNodes = 4
)

// peersampleSystem runs the library with its defaults, on the socket that it would open itself.
type peersampleSystem struct {
	layout *layout
	seeds  []string
}

func (s *peersampleSystem) clients() int { return len(s.layout.addrs) }

func (s *peersampleSystem) start(ctx context.Context, index int, m *meter) (node, identity, error) {
	socket, err := udp.Listen(netip.AddrPortFrom(s.layout.addrs[index], 0), maxDatagram)
	if err != nil {
		return nil, identity{}, err
	}
	addr := socket.LocalAddr()
	n, err := peersample.Start(ctx, peersample.Config{
		Network:     "versus",
		Seeds:       s.seeds,
		Private:     true,
		MinPrefixes: core.RightFloor(s.layout.prefixes),
		Transport:   meteredTransport{socket, m},
		Logger:      slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, identity{}, err
	}
	if index < seedNodes {
		s.seeds = append(s.seeds, addr.String())
	}
	return peersampleNode{n}, identity{n.ID(), addr}, nil
}

// settle has nothing to do: nodes join through their seeds.
func (*peersampleSystem) settle() {}

type peersampleNode struct{ *peersample.Node }

func (peersampleNode) prefetch(context.Context) {}

func (n peersampleNode) round(buf []sample) []sample {
	peers, _ := n.Sample(roundSize) // a refusal shows in the rate
	for i := range peers {
		buf = append(buf, sample{identity{peers[i].ID, peers[i].Addr}, peers[i].Age})
	}
	return buf
}

type meteredTransport struct {
	peersample.Transport
	meter *meter
}

func (t meteredTransport) ReadBatch(packets []peersample.Packet) (int, error) {
	n, err := t.Transport.ReadBatch(packets)
	now := time.Now()
	for i := range packets[:n] {
		t.meter.received(packets[i].Remote, now)
	}
	return n, err
}

func (t meteredTransport) WriteBatch(packets []peersample.Packet) (int, error) {
	for i := range packets {
		t.meter.sent(len(packets[i].Data))
	}
	return t.Transport.WriteBatch(packets)
}
