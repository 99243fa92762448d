//go:build linux

package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A daemon binds innerPort and advertises outerPort, which the link holds on every address.
	outerPort, innerPort = 7946, 7947
	// An honest daemon is so many milliseconds from the middle, which gives round trips of 20 to 300.
	nearest, farthest = 5, 75
	lossShare         = 0.01
)

// carry delays each packet by how far its two ends are from the middle, until ctx ends. Attackers are in the middle.
func carry(ctx context.Context, socket *udp.Socket, distances map[netip.Addr]int, random *rand.Rand) {
	var in [64]udp.Packet
	// wheel has the packets that are due in each millisecond.
	var wheel [4 * farthest][]udp.Packet
	for began, done := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		now := int(time.Since(began).Milliseconds())
		for ; done <= now; done++ {
			due := &wheel[done%len(wheel)]
			_, _ = socket.WriteBatch(*due) // a failure is one more loss
			*due = (*due)[:0]
		}
		for count := len(in); count == len(in); {
			count, _ = socket.ReadBatch(in[:])
			for _, p := range in[:count] {
				from, to := p.Remote.Addr(), p.Local.Addr()
				a, b := distances[from], distances[to]
				if a > 0 && b > 0 && random.Float64() < lossShare {
					continue
				}
				due := &wheel[(done+a+b)%len(wheel)]
				*due = append(*due, udp.Packet{Local: netip.AddrPortFrom(from, outerPort), Remote: netip.AddrPortFrom(to, innerPort), Data: bytes.Clone(p.Data)})
			}
		}
	}
}

func openLink() (*udp.Socket, error) {
	return udp.Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), outerPort), wire.MaxPacket)
}
