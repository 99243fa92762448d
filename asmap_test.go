package peersample

import (
	"net/netip"
	"testing"
	"time"
)

func TestAMapJustAfterAStartConvertsTheUsualSize(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 9)
		m.crowd(130, 7) // in one AS
		config := member()
		config.StateDir = t.TempDir()
		n := m.start(testAddress(9), config)
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 16 })
		closeNode(t, n.Node)

		m.setMeddler(func(from, _ *netip.AddrPort, _ []byte) bool { return *from != testAddress(9) })
		n = m.start(testAddress(9), config)
		wantNoError(t, n.SetASMap(upperLoopback))
		m.setMeddler(nil)
		time.Sleep(time.Minute)
		s := n.Status()
		if !s.Serving {
			t.Errorf("%d prefixes are live, and its usual size is %d", s.LivePrefixes, s.UsualPrefixes)
		}
	})
}
