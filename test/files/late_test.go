package files

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/test/harness"
)

// The node is off while a thief confirms a floor, in a file that peers need to check the publishers' next.
func TestALateNodeKeepsItsUsualSizeOnItsWayPastAThiefsFile(t *testing.T) {
	const highestLeap = netfile.MaxSerial - 1<<24
	alice, mallory, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3)
	both := strings.NewReplacer(alice.Public, alice.Public+`", "`+mallory.Public)
	for name, c := range map[string]struct {
		stolen string
		serial int
	}{
		"it adds a key": {both.Replace(string(alice.File(2, 8, 0))) + fmt.Sprintf("min-signatures = 1\nrotation = 1\nproposal = %q\n", alice.Public), 2},
		"it leaps":      {string(alice.File(highestLeap, 8, 0)), highestLeap},
	} {
		t.Run(name, func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				config := peersample.Config{NetworkFile: alice.File(1, 8, 0), StateDir: t.TempDir()}
				nodes := m.Following(config.NetworkFile, 10)
				late := m.Start(harness.Address(10), config)
				harness.Await(t, 5*time.Minute, "it knows the usual size", func() bool { return late.Status().UsualPrefixes > 0 })
				harness.CloseNode(t, late.Node)
				harness.WantNoError(t, nodes[0].Publish(mallory.Sign(t, alice.Sign(t, []byte(c.stolen+confirmedAgo(0)))), harness.Forced))
				c.serial++
				harness.WantNoError(t, nodes[0].Publish(mallory.Sign(t, alice.HandOver(t, bob, 2, c.serial, 8)), harness.Forced))
				harness.AwaitSerial(t, nodes, uint32(c.serial))

				late = m.Start(harness.Address(10), config)
				harness.Await(t, 20*time.Second, "it has caught up", func() bool { return late.Status().NetworkFile.Serial == uint32(c.serial) })
				// A node that has dropped its size takes far longer to learn one.
				time.Sleep(15 * time.Second)
				if usual := late.Status().UsualPrefixes; usual == 0 {
					t.Errorf("its usual size is %d", usual)
				}
			})
		})
	}
}

func TestPeersThatAllStartAfreshFromARecentFileStillHaveEachChangeOfKeys(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob, carol := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3)
		nodes, recent := m.Following(firstOf(alice), 10), carol.Sign(t, append(carol.File(4, 8, 0), "rotation = 3\n"...))
		for _, file := range [][]byte{alice.Sign(t, bob.Sign(t, carol.Sign(t, bob.Rotation(2, 2, 8, 0)))), bob.Sign(t, carol.Sign(t, carol.Rotation(3, 3, 8, 0))), recent} {
			harness.WantNoError(t, nodes[0].Publish(file, peersample.PublishOptions{}))
		}
		harness.AwaitSerial(t, nodes, 4)
		configs := make([]peersample.Config, len(nodes))
		for i := range nodes {
			harness.CloseNode(t, nodes[i].Node)
			configs[i] = peersample.Config{NetworkFile: recent, StateDir: t.TempDir(), Seeds: []string{harness.Address(1).String()}}
			nodes[i] = m.Start(harness.Address(i), configs[i])
			harness.WaitReady(t, nodes[i].Node, time.Minute)
		}
		for _, n := range nodes {
			harness.CloseNode(t, n.Node)
		}
		for i, config := range configs {
			m.Start(harness.Address(i), config)
		}
		harness.AwaitSerial(t, []*harness.Node{m.Start(harness.Address(10), peersample.Config{NetworkFile: firstOf(alice)})}, 4)
	})
}
