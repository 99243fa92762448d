package peersample

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

// behindRouter puts an inside address behind a router that forwards its port.
func (m *memNet) behindRouter(inside, outside netip.AddrPort) {
	m.setMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
		if *to == inside {
			return false
		}
		if *from == inside {
			*from = outside
		}
		if *to == outside {
			*to = inside
		}
		return true
	})
}

func TestAHomeThatJoinsNodesWhichCannotKnockIsSampled(t *testing.T) {
	for _, peers := range []int{9, 14} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				nodes := m.cluster(peers)
				config, inside := member(), netip.MustParseAddrPort("192.168.1.5:7946")
				config.StateDir = t.TempDir()
				// It comes back twice with a disk that names every peer, at addresses that they do not know.
				for lease := range 3 {
					m.behindRouter(inside, testAddress(50+lease))
					home := m.start(inside, config)
					await(t, time.Minute, "the home is sampled", func() bool {
						return home.Status().Reachability == Reachable && returns(nodes, home.ID())
					})
					waitReady(t, home.Node, time.Minute)
					closeNode(t, home.Node)
					time.Sleep(30 * time.Second)
				}
			})
		})
	}
}
