package peersample

import (
	"testing"
	"time"
)

func TestSettingAnotherCapAtEachStartLeavesTheUsualSize(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 9)
		m.crowd(130, 4) // in one AS
		config := member()
		config.StateDir, config.ASMap, config.MinPrefixes = t.TempDir(), upperLoopback, 120
		start := func() *testNode {
			n := m.start(testAddress(9), config)
			wantNoError(t, n.SetMinPrefixes(Floors{All: MinPeers}))
			return n
		}
		n := start()
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 10 })
		usual, starts := 10, 0
		for ; usual == 10 && starts < 60; starts++ {
			closeNode(t, n.Node)
			n = start()
			usual = n.Status().UsualPrefixes
		}
		if usual != 10 {
			t.Errorf("after %d starts its usual size is %d", starts, usual)
		}
	})
}
