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
