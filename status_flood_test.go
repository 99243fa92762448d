package peersample_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestALinkThatDoublesPacketsIsNoFlood(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(10)[1]
		m.SetMeddler(func(from, to *netip.AddrPort, data []byte) bool {
			if port := m.Ports[*to]; port != nil {
				port.Queue = append(port.Queue, peersample.Packet{Remote: *from, Local: *to, Data: bytes.Clone(data)})
			}
			return true
		})
		time.Sleep(3 * time.Minute)
		s := n.Status()
		if s.Warnings.Flood {
			t.Errorf("it counts %.0f unasked packets a second", s.Signals.UnaskedPerSecond)
		}
	})
}
