package files

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// The newcomer's link comes up late, in a split under a stale floor, and its file is from before some past loss.
func TestAnOldWordThatANewcomerFetchesMutesNoPeerButANewOneEndsItsHalt(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 25 nodes for 6 minutes of virtual time")
	}
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		word := func(serial int, line string) []byte { return alice.Sign(t, append(alice.File(serial, 8, 0), line...)) }
		nodes := m.Following(word(2, shrunkAt(2)+confirmedAgo(time.Hour)), 24)
		time.Sleep(firstLook)
		for _, gone := range nodes[12:] {
			harness.CloseNode(t, gone.Node)
		}
		m.SetMeddler(func(from, _ *netip.AddrPort, _ []byte) bool { return *from != harness.Address(30) })
		n := m.Start(harness.Address(30), peersample.Config{NetworkFile: alice.File(1, 8, 0)})
		time.Sleep(time.Minute)
		m.SetMeddler(nil)
		harness.During(time.Minute, func() {
			if _, err := n.Sample(20); err == nil {
				t.Fatal("it serves in the split")
			}
		})
		if _, err := n.Sample(20); !errors.Is(err, peersample.ErrCutOff) || n.Status().NetworkFile.Serial != 2 {
			t.Fatalf("it says %v, with %+v", err, n.Status().NetworkFile)
		}
		harness.WantNoError(t, nodes[0].Publish(word(3, shrunkAt(3)+confirmedAgo(0)), peersample.PublishOptions{Force: true}))
		harness.WaitReady(t, n.Node, time.Minute)
	})
}
