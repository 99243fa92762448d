package server

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/test/harness"
)

type mappedNode struct {
	*fakeNode
	asMap atomic.Pointer[asmap.Map]
}

func (n *mappedNode) Grouping() peersample.Grouping {
	return peersample.Grouping{IPv4PrefixBits: 24, IPv6PrefixBits: 48, ASMap: n.asMap.Load()}
}

func TestAClientsGateGoesByItsDaemonsMapAsThatChanges(t *testing.T) {
	t.Parallel()
	small, err := asmap.Load("../testdata/upper-loopback.asmap")
	check(t, err)
	node := &mappedNode{fakeNode: &fakeNode{}}
	node.asMap.Store(small)
	r := newRig(t, func(s *service) { s.node = node })
	gate := peersample.NewInboundGate(2, r.client)
	for i, from := range []string{"127.128.0.1", "127.129.0.1", "127.1.0.1", "127.130.0.1"} {
		if _, ok := gate.Admit(netip.MustParseAddr(from), func() {}); ok != (i < 3) {
			t.Errorf("%s is admitted: %t", from, ok)
		}
	}
	large, _ := asmap.Load("../../shared/data/asmap-2025-12-04.dat") // it takes four pieces, and is nil where that folder is missing
	for _, next := range []*asmap.Map{large, nil} {
		node.asMap.Store(next)
		harness.Await(t, time.Minute, "the client has the map", func() bool {
			g := r.client.Grouping()
			return g.ASMap.Equal(next) && g.IPv4PrefixBits == 24 && g.IPv6PrefixBits == 48
		})
	}
}
