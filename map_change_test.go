package peersample

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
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

func TestAMapThatComesDuringAVisitCountsTheVisitors(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 12)
		m.crowd(130, 8) // in one AS
		n := m.start(testAddress(12), member())
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 20 })
		m.crowd(20, 6)
		await(t, 40*time.Second, "it counts the visitors", func() bool { return n.Status().LivePrefixes == 26 })
		wantNoError(t, n.SetASMap(upperLoopback))
		usual := n.Status().UsualPrefixes
		knownbug.Shows(t, "map-in-a-visit-halts", usual > 13, "its usual size is %d, and 13 prefixes have lasted", usual)
	})
}
