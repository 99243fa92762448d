package peersample

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAMapThatComesInACutLeavesTheUsualSizeTooHigh(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 9)
		m.crowd(130, 12) // in one AS
		n := m.start(testAddress(9), member())
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 21 })

		inCloud := func(a *netip.AddrPort) bool { return a.Addr().As4()[1] >= 128 }
		m.setMeddler(func(from, to *netip.AddrPort, _ []byte) bool { return inCloud(from) == inCloud(to) })
		await(t, 10*time.Minute, "it has forgotten some of the AS", func() bool { return n.Status().RememberedPrefixes <= 19 })
		wantNoError(t, n.SetASMap(upperLoopback))
		usual := n.Status().UsualPrefixes
		knownbug.Shows(t, "map-in-a-cut", usual > 10, "the whole network has 10 prefixes, and the usual size is %d", usual)
	})
}
