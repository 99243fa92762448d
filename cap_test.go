package peersample

import (
	"fmt"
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

// Under a low cap the memory holds few of a large holder's hosts, and under a high one it learns the rest.
func TestAFloorThatWasFarTooHighForAWhileLeavesTheUsualSize(t *testing.T) {
	for _, restarts := range [][2]bool{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				m.withOneHolder()
				config := member()
				config.StateDir, config.ASMap = t.TempDir(), upperLoopback
				n := m.start(testAddress(12), config)
				await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 13 })
				for i, floor := range []int{4000, MinPeers} {
					time.Sleep(time.Minute)
					if config.MinPrefixes = floor; restarts[i] {
						closeNode(t, n.Node)
						n = m.start(testAddress(12), config)
					} else {
						wantNoError(t, n.SetMinPrefixes(Floors{All: floor}))
					}
				}
				if usual := n.Status().UsualPrefixes; usual != 13 {
					t.Errorf("with restarts %v its usual size is %d", restarts, usual)
				}
			})
		})
	}
}

func TestACrowdThatHasJustComeDoesNotMoveTheUsualSizeAtANewMap(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint(restart), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				m.crowd(0, 15)
				config := member()
				config.StateDir = t.TempDir()
				n := m.start(testAddress(15), config)
				await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 15 })
				m.crowd(130, 16) // in one AS
				await(t, 40*time.Second, "it counts them", func() bool { return n.Status().LivePrefixes == 31 })
				if config.ASMap = upperLoopback; restart {
					closeNode(t, n.Node)
					n = m.start(testAddress(15), config)
				} else {
					wantNoError(t, n.SetASMap(upperLoopback))
				}
				if usual := n.Status().UsualPrefixes; usual != 15 {
					t.Errorf("its usual size is %d", usual)
				}
			})
		})
	}
}

func TestAVisitAfterAFinerMapIsNotMadeUsualByARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 12)
		m.crowd(130, 2) // in one AS
		config := member()
		config.StateDir, config.ASMap = t.TempDir(), upperLoopback
		n := m.start(testAddress(12), config)
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes == 13 })
		config.ASMap = ""
		wantNoError(t, n.SetASMap(""))
		m.crowd(20, 8)
		await(t, 40*time.Second, "it counts the visitors", func() bool { return n.Status().LivePrefixes == 22 })
		closeNode(t, n.Node)
		if usual := m.start(testAddress(12), config).Status().UsualPrefixes; usual != 14 {
			t.Errorf("its usual size is %d", usual)
		}
	})
}
