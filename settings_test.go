package peersample

import (
	"slices"
	"testing"
	"time"
)

func TestNotServingNodeSamplesButIsNotSampled(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(10)
		config := member()
		config.NotServing = true
		hidden := m.start(address(10), config)
		waitReady(t, hidden.Node, 30*time.Second)
		returned := func() bool {
			return slices.ContainsFunc(nodes, func(n *testNode) bool {
				return slices.ContainsFunc(sample(t, n.Node), func(p Peer) bool { return p.ID == hidden.ID() })
			})
		}
		wantText(t, hidden.Status().Advice, "set to not serving")
		hidden.SetServing(false, time.Minute)
		during(time.Minute, func() {
			if sample(t, hidden.Node); returned() {
				t.Fatal("it was returned")
			}
		})
		await(t, 2*time.Minute, "it is returned after the expiry", returned)
	})
}

// upperLoopback is an AS map with one entry: 127.128.0.0/9 is AS64500.
const upperLoopback = "testdata/upper-loopback.asmap"

// withOneHolder starts 12 nodes outside the map's AS, and 40 inside it.
func (m *memNet) withOneHolder() {
	m.cluster(12)
	for i := range 40 {
		m.start(address(130+i), member())
	}
}

func TestCensusNamesALargeHolderWithAMapThatOnlyObserves(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.withOneHolder()
		n := m.start(address(12), member())
		if err := n.SetCensusASMap(upperLoopback); err != nil {
			t.Fatal(err)
		}
		await(t, 5*time.Minute, "the holder is warned of", func() bool { return n.Status().Warnings.LargeHolder })
		wantText(t, n.Status().Advice, "AS64500")
		c := n.Census()
		if len(c.TopAS) != 1 || c.TopAS[0].ASN != 64500 || c.TopAS[0].Share < 0.65 || c.LivePrefixes < 45 || c.LivePrefixes > 60 {
			t.Errorf("%d live prefixes, and holders %+v", c.LivePrefixes, c.TopAS)
		}
		if i := slices.IndexFunc(sample(t, n.Node), func(p Peer) bool { return p.Prefix.AS != 0 }); i >= 0 {
			t.Error("the map regrouped a peer")
		}
	})
}
