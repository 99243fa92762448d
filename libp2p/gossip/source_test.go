package gossip

import (
	"context"
	"iter"
	"net/netip"
	"testing"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/scripted"
)

// script also names its node.
type script scripted.Source

func (s script) Neighbours(ctx context.Context, request peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
	return scripted.Source(s).Neighbours(ctx, request)
}

// ID is the one that hoodOf gives to every honest node.
func (script) ID() peersample.ID { return peersample.ID{} }

// hoodOf is what a node would say of neighbours that publish these hosts.
func hoodOf(t *testing.T, hosts ...host.Host) (hood peersample.Neighbourhood) {
	for _, h := range hosts {
		key, err := peersample.NewServiceKey([]byte(h.ID()))
		must(t, err)
		ip, err := manet.ToIP(h.Addrs()[0])
		must(t, err)
		at := netip.MustParseAddr(ip.String())
		hood.Peers = append(hood.Peers, peersample.Peer{
			Addr: netip.AddrPortFrom(at, 1), Prefix: peersample.Prefix{Range: netip.PrefixFrom(at, 16).Masked()}, ServicePort: port, ServiceKey: key,
		})
	}
	return hood
}

func joinOurs(t *testing.T, h host.Host, neighbours []host.Host, options ...pubsub.Option) *pubsub.PubSub {
	source := make(script, 1)
	source <- hoodOf(t, neighbours...)
	ps, err := New(t.Context(), h, source, Options{Count: len(neighbours)}, options...)
	must(t, err)
	return ps
}
