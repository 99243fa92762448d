package peersample

import (
	"errors"
	"net/netip"
	"testing"
	"time"
)

// The newcomer's link comes up late, in a split under a stale floor, and its file is from before some past loss.
func TestAnOldConfirmationThatANewcomerFetchesMutesNoWarningButACureEndsThem(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 25 nodes for 6 minutes of virtual time")
	}
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		word := func(serial int, line string) []byte { return alice.sign(t, append(alice.file(serial, 8, 0), line...)) }
		nodes := m.following(word(2, confirmedAgo(49*time.Hour)), 24)
		time.Sleep(firstLook)
		for _, gone := range nodes[12:] {
			closeNode(t, gone.Node)
		}
		m.setMeddler(func(from, _ *netip.AddrPort, _ []byte) bool { return *from != testAddress(30) })
		n := m.start(testAddress(30), Config{NetworkFile: alice.file(1, 8, 0)})
		time.Sleep(time.Minute)
		m.setMeddler(nil)
		during(time.Minute, func() {
			if _, err := n.Sample(20); err == nil {
				t.Fatal("it serves in the split")
			}
		})
		if _, err := n.Sample(20); !errors.Is(err, ErrCutOff) || n.Status().NetworkFile.Serial != 2 {
			t.Fatalf("it says %v, with %+v", err, n.Status().NetworkFile)
		}
		wantNoError(t, nodes[0].Publish(word(3, confirmedAgo(0)), PublishOptions{Force: true}))
		waitReady(t, n.Node, time.Minute)
	})
}
