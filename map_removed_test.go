package peersample

import (
	"fmt"
	"testing"
	"time"
)

// Under the map the memory holds only four of the cloud's hosts.
func TestANodeThatLosesItsMapSoonLearnsTheWholeSize(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint(restart), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				m.crowd(0, 12)
				m.crowd(130, 14) // in one AS
				config := member()
				config.StateDir, config.ASMap = t.TempDir(), upperLoopback
				n := m.start(testAddress(12), config)
				time.Sleep(4 * time.Minute)
				if config.ASMap = ""; restart {
					closeNode(t, n.Node)
					n = m.start(testAddress(12), config)
				} else {
					wantNoError(t, n.SetASMap(""))
				}
				began := time.Now()
				await(t, 2*time.Minute, "it knows the whole size", func() bool { return n.Status().UsualPrefixes >= 24 })
				t.Log(time.Since(began))
			})
		})
	}
}
