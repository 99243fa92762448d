package peersample

import (
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/policy/netfile"
)

var forced = PublishOptions{Force: true}

// The node is off while a thief confirms a floor, in a file that peers need to check the publishers' next.
func TestALateNodeKeepsItsUsualSizeOnItsWayPastAThiefsFile(t *testing.T) {
	const highestLeap = netfile.MaxSerial - 1<<24
	alice, mallory, bob := newPublisher(t, 1), newPublisher(t, 2), newPublisher(t, 3)
	both := strings.NewReplacer(alice.public, alice.public+`", "`+mallory.public)
	for name, c := range map[string]struct {
		stolen string
		serial int
	}{
		"it adds a key": {both.Replace(string(alice.change(2, 8, 0))) + "min-signatures = 1\n", 2},
		"it leaps":      {string(alice.file(highestLeap, 8, 0)), highestLeap},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
				nodes := m.following(config.NetworkFile, 10)
				late := m.start(testAddress(10), config)
				await(t, 5*time.Minute, "it knows the usual size", func() bool { return late.Status().UsualPrefixes > 0 })
				closeNode(t, late.Node)
				wantNoError(t, nodes[0].Publish(alice.sign(t, []byte(c.stolen+confirmedAgo(0))), forced))
				c.serial++
				wantNoError(t, nodes[0].Publish(alice.sign(t, bob.change(c.serial, 8, 0)), forced))
				awaitSerial(t, nodes, uint32(c.serial))

				late = m.start(testAddress(10), config)
				await(t, 20*time.Second, "it has caught up", func() bool { return late.Status().NetworkFile.Serial == uint32(c.serial) })
				// A node that has dropped its size takes far longer to learn one.
				time.Sleep(15 * time.Second)
				if usual := late.Status().UsualPrefixes; usual == 0 {
					t.Errorf("its usual size is %d", usual)
				}
			})
		})
	}
}
