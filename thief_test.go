package peersample

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAThiefsWordOfALossEndsWithNewKeys(t *testing.T) {
	for _, restarts := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				alice, bob := newPublisher(t, 1), newPublisher(t, 2)
				config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
				m.following(config.NetworkFile, 10)
				n := m.start(testAddress(10), config)
				wantNoError(t, n.Publish(alice.sign(t, append(alice.file(1000, 8, 0), "shrunk-at = 1000\n"...)), PublishOptions{Force: true}))
				await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes > 0 })

				config.NetworkFile = bob.file(2, 8, 0)
				if restarts == 0 {
					wantNoError(t, n.SetNetworkFile(config.NetworkFile, Floors{}))
				}
				for range restarts {
					closeNode(t, n.Node)
					n = m.start(testAddress(10), config)
				}
				if n.Status().UsualPrefixes == 0 {
					t.Error("the new keys alone have dropped its usual size")
				}
				wantNoError(t, n.Publish(bob.sign(t, append(bob.file(3, 8, 0), "shrunk-at = 3\n"...)), PublishOptions{Force: true}))
				if usual := n.Status().UsualPrefixes; usual > 0 {
					t.Errorf("after word of a loss its usual size is %d", usual)
				}
			})
		})
	}
}

// A node that has lost its files, or ignores them, may serve for long before the same word comes again.
func TestAnHonestWordOfALossIsNeverTakenForAThiefs(t *testing.T) {
	for _, ignore := range []bool{false, true} {
		t.Run(fmt.Sprint("ignore-publishers ", ignore), func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				alice := newPublisher(t, 1)
				m.crowd(0, 10)
				config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
				word := alice.sign(t, append(alice.file(2, 8, 0), "shrunk-at = 2\n"...))
				n := m.start(testAddress(10), config)
				wantNoError(t, n.Publish(word, PublishOptions{Force: true}))
				await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes > 0 })
				closeNode(t, n.Node)

				if config.IgnorePublishers = ignore; !ignore {
					wantNoError(t, os.Remove(filepath.Join(config.StateDir, "network")))
				}
				n = m.start(testAddress(10), config)
				time.Sleep(11 * time.Minute)
				closeNode(t, n.Node)
				config.IgnorePublishers = false
				n = m.start(testAddress(10), config)
				wantNoError(t, n.Publish(word, PublishOptions{Force: true}))
				if n.Status().UsualPrefixes == 0 {
					t.Error("old word has dropped its usual size")
				}
			})
		})
	}
}

func TestARunThatIgnoresPublishersLeavesTheKeptFiles(t *testing.T) {
	alice, bob := newPublisher(t, 1), newPublisher(t, 2)
	for name, c := range map[string]struct {
		local  []byte
		ignore bool
		serial uint32
	}{"old keys": {alice.file(1, 8, 0), false, 1000}, "new keys": {bob.file(2, 8, 0), false, 2}, "new keys, still ignoring": {bob.file(2, 8, 0), true, 2}} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, m *memNet) {
				m.crowd(0, 10)
				config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
				n := m.start(testAddress(10), config)
				wantNoError(t, n.Publish(alice.sign(t, append(alice.file(1000, 8, 0), "shrunk-at = 1000\n"...)), PublishOptions{Force: true}))
				await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes > 0 })
				closeNode(t, n.Node)
				config.IgnorePublishers = true
				closeNode(t, m.start(testAddress(10), config).Node)

				config.NetworkFile, config.IgnorePublishers = c.local, c.ignore
				n = m.start(testAddress(10), config)
				if s := n.Status(); s.NetworkFile.Serial != c.serial || s.UsualPrefixes == 0 {
					t.Errorf("it has serial %d, and the usual size %d", s.NetworkFile.Serial, s.UsualPrefixes)
				}
				wantNoError(t, n.SetNetworkFile(append(bob.file(3, 8, 0), "shrunk-at = 3\n"...), Floors{}))
				if usual := n.Status().UsualPrefixes; c.serial == 2 && usual > 0 {
					t.Errorf("after word of a loss its usual size is %d", usual)
				}
			})
		})
	}
}
