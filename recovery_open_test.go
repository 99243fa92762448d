package peersample

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAHandoverStartsNoNodeWhoseKeptFilesAreDamaged(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob := newPublisher(t, 1), newPublisher(t, 2)
		handover := alice.sign(t, bob.file(2, 9, 1))
		config := Config{NetworkFile: alice.file(1, 8, 1), StateDir: t.TempDir()}
		n := m.start(testAddress(0), config)
		wantNoError(t, n.Publish(handover, PublishOptions{Force: true}))
		closeNode(t, n.Node)
		config.NetworkFile = handover
		closeNode(t, m.start(testAddress(0), config).Node)

		wantNoError(t, os.WriteFile(filepath.Join(config.StateDir, "network"), nil, 0o600))
		config.Transport = m.listen(testAddress(0))
		started, err := Start(t.Context(), config)
		if err == nil {
			closeNode(t, started)
		}
		knownbug.Shows(t, "handover-needs-kept-files", err != nil, "the start gave %v", err)
	})
}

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
