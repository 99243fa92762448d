package peersample

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

// The network has nine homes and twelve /16s of one cloud. A map under a floor of 8 makes ten prefixes of them.
func TestAMapThatComesInACutConvertsTheWholeUsualSize(t *testing.T) {
	inCloud := func(a *netip.AddrPort) bool { return a.Addr().As4()[1] >= 128 }
	for side, address := range map[string]int{"homes": 9, "cloud": 150} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprintf("among the %s, restart %v", side, restart), func(t *testing.T) {
				inBubble(t, func(t *testing.T, m *memNet) {
					m.crowd(0, 9)
					m.crowd(130, 12)
					config := member()
					config.StateDir = t.TempDir()
					n := m.start(testAddress(address), config)
					await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 21 })

					m.setMeddler(func(from, to *netip.AddrPort, _ []byte) bool { return inCloud(from) == inCloud(to) })
					await(t, 20*time.Minute, "it has forgotten some of the far side", func() bool { return n.Status().RememberedPrefixes <= 16 })
					if restart {
						closeNode(t, n.Node)
						config.ASMap = upperLoopback
						n = m.start(testAddress(address), config)
					} else {
						wantNoError(t, n.SetASMap(upperLoopback))
					}
					if usual := n.Status().UsualPrefixes; usual != 10 {
						t.Errorf("the whole network has 10 prefixes, and the usual size is %d", usual)
					}
					m.setMeddler(nil)
					awaitAll(t, []*testNode{n}, "it serves after the cut", func(s Status) bool { return s.Serving })
				})
			})
		}
	}
}
