package peersample

import (
	"net/netip"
	"testing"
	"time"
)

// police drops what an address sends beyond a mean rate and a burst.
func (m *memNet) police(addr netip.AddrPort, perSecond, burst float64) {
	tokens, filled := burst, time.Now()
	m.setMeddler(func(from, _ *netip.AddrPort, _ []byte) bool {
		if *from != addr {
			return true
		}
		tokens, filled = min(burst, tokens+perSecond*time.Since(filled).Seconds()), time.Now()
		if tokens < 1 {
			return false
		}
		tokens--
		return true
	})
}

// The policer allows over ten times the node's mean rate, but under half of what it sends in a step.
func TestPolicerThatAllowsTheMeanRateHaltsNoNode(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		const nodes = 24
		config := member()
		config.MinPrefixes = nodes * 4 / 5
		var n *testNode
		for i := range nodes {
			n = m.start(testAddress(i), config)
		}
		waitReady(t, n.Node, time.Minute)
		time.Sleep(10 * time.Second)
		m.police(n.addr, 1000, 20)
		refused := 0
		during(time.Minute, func() {
			if _, err := n.Sample(20); err != nil {
				refused++
			}
		})
		if refused > 0 {
			t.Errorf("it refused %d rounds: %+v", refused, n.Status().Refusal)
		}
	})
}
