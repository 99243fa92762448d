package peersample

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/policy/netfile"
)

var forced = PublishOptions{Force: true}

func TestANodeThatTookAnOldDraftGoesBackToTheChange(t *testing.T) {
	// The peers' newest file is the change, or one that only the new key has signed.
	for _, newest := range []uint32{3, 4, 9} {
		t.Run(fmt.Sprint(newest), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				alice, bob := newPublisher(t, 1), newPublisher(t, 2)
				config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
				nodes := m.following(alice.sign(t, config.NetworkFile), 10)
				wantNoError(t, nodes[0].Publish(alice.sign(t, alice.file(2, 8, 0)), forced))
				awaitSerial(t, nodes, 2)
				wantNoError(t, nodes[0].Publish(alice.sign(t, bob.change(3, 8, 0)), forced))
				if newest > 3 {
					wantNoError(t, nodes[0].Publish(bob.sign(t, append(bob.file(int(newest), 8, 0), "publishers-at = 3\n"...)), forced))
				}
				awaitSerial(t, nodes, newest)

				late := m.start(testAddress(10), config)
				wantNoError(t, late.Publish(alice.sign(t, alice.file(5, 9, 0)), forced))
				await(t, 2*time.Minute, "it has its peers' file", func() bool { return late.Status().NetworkFile.Serial == newest })
				closeNode(t, late.Node)
				late = m.start(testAddress(10), config)
				wantInForce(t, late, newest, FileDisk, 8, 0)
				wantText(t, late.Publish(alice.sign(t, alice.change(20, 8, 0)), forced), "signed by 0")
			})
		})
	}
}

// Publishers signed a change and went on without it. Three nodes of 13 have it, and offer it.
func TestAChangeThatWasGivenUpTakesNoNetworkBack(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob := newPublisher(t, 1), newPublisher(t, 2)
		nodes := m.following(alice.file(1, 8, 0), 10)
		wantNoError(t, nodes[0].Publish(alice.sign(t, alice.file(3, 9, 0)), forced))
		awaitSerial(t, nodes, 3)
		for i := range 3 {
			m.start(testAddress(10+i), Config{NetworkFile: alice.sign(t, bob.change(2, 8, 0)), DrawsPerSecond: 5})
		}
		during(4*time.Minute, func() {
			if slices.ContainsFunc(nodes, func(n *testNode) bool { return n.Status().NetworkFile.Serial != 3 }) {
				t.Fatal("a node has left serial 3")
			}
		})
	})
}

// The node is off while a thief tells of a loss, in a file that peers need to check the publishers' next.
func TestALateNodeKeepsItsUsualSizeOnItsWayPastAThiefsFile(t *testing.T) {
	const highestLeap = netfile.MaxSerial - 1<<24
	alice, mallory, bob := newPublisher(t, 1), newPublisher(t, 2), newPublisher(t, 3)
	both := strings.NewReplacer(alice.public, alice.public+`", "`+mallory.public)
	for name, c := range map[string]struct {
		stolen string
		serial int
		undone bool
	}{
		"it adds a key":      {both.Replace(string(alice.change(2, 8, 0))) + "min-signatures = 1\n", 2, true},
		"it leaps":           {string(alice.file(highestLeap, 8, 0)), highestLeap, true},
		"the word is honest": {both.Replace(string(alice.change(2, 8, 0))) + "min-signatures = 1\n", 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
				nodes := m.following(config.NetworkFile, 10)
				late := m.start(testAddress(10), config)
				await(t, 5*time.Minute, "it knows the usual size", func() bool { return late.Status().UsualPrefixes > 0 })
				closeNode(t, late.Node)
				wantNoError(t, nodes[0].Publish(alice.sign(t, fmt.Appendf(nil, "%sshrunk-at = %d\n", c.stolen, c.serial)), forced))
				if c.undone {
					c.serial++
					wantNoError(t, nodes[0].Publish(alice.sign(t, bob.change(c.serial, 8, 0)), forced))
				}
				awaitSerial(t, nodes, uint32(c.serial))

				late = m.start(testAddress(10), config)
				await(t, 20*time.Second, "it has caught up", func() bool { return late.Status().NetworkFile.Serial == uint32(c.serial) })
				// A node that has dropped its size takes far longer to learn one.
				time.Sleep(15 * time.Second)
				if usual := late.Status().UsualPrefixes; usual > 0 != c.undone {
					t.Errorf("its usual size is %d", usual)
				}
			})
		})
	}
}
