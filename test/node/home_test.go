package node

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/harness"
)

// behindRouter puts an inside address behind a router that forwards its port.
func behindRouter(m *harness.Network, inside, outside netip.AddrPort) {
	m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool {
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
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				nodes := m.Cluster(peers)
				config, inside := harness.Member(), netip.MustParseAddrPort("192.168.1.5:7946")
				config.StateDir = t.TempDir()
				// It comes back twice with a disk that names every peer, at addresses that they do not know.
				for lease := range 3 {
					behindRouter(m, inside, harness.Address(50+lease))
					home := m.Start(inside, config)
					harness.Await(t, time.Minute, "the home is sampled", func() bool {
						return home.Status().HadStranger && harness.Returns(nodes, home.ID())
					})
					harness.WaitReady(t, home.Node, time.Minute)
					harness.CloseNode(t, home.Node)
					time.Sleep(30 * time.Second)
				}
			})
		})
	}
}
