package driver

import (
	"fmt"
	"testing"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// BenchmarkOverhear gives what watching for loud senders adds to each packet of a flood.
func BenchmarkOverhear(b *testing.B) {
	network := wire.NewNetwork("test")
	for _, sources := range []int{1, 100_000} {
		for _, proven := range []bool{false, true} {
			b.Run(fmt.Sprintf("sources=%d/proven=%t", sources, proven), func(b *testing.B) {
				l := &loop{Driver: &Driver{core: core.New(core.Config{Network: "test", Scheme: sign.Ed25519{}, Signer: sign.Ed25519{}.Signer([32]byte{1}), MinPrefixes: 8}, 0)}}
				packets := make([]udp.Packet, max(sources, batchSize))
				for i := range packets {
					from, cookie := prefix.V4(20<<24+uint32(i%sources)*7919, 1), wire.Packet{Cookie: 2}
					if proven {
						l.core.Receive(0, from, prefix.V4(9<<24, 1), network.AppendMarshal(nil, &wire.Packet{Kind: wire.Ping}), &l.out)
						_ = network.Parse(l.out.packets[0].Data, &cookie) // the next check would fail
						l.out.drop(len(l.out.packets))
					}
					packets[i] = udp.Packet{Remote: from.AddrPort(), Data: network.AppendMarshal(nil, &wire.Packet{Kind: wire.Push, Cookie: cookie.Cookie})}
					if vouched, _ := l.core.Vouches(from, packets[i].Data); vouched != proven {
						b.Fatalf("proven: %t", vouched)
					}
				}
				for at := 0; b.Loop(); at = (at + batchSize) % len(packets) {
					l.overhear(0, packets[at:at+batchSize])
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/packet")
			})
		}
	}
}
