package peersample

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAFileThatIsFetchedAgainKeepsTheUsualSize(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		config := Config{NetworkFile: alice.file(1, 8, 0), StateDir: t.TempDir()}
		nodes := m.following(config.NetworkFile, 10)
		n := m.start(testAddress(10), config)
		wantNoError(t, nodes[0].Publish(alice.sign(t, append(alice.file(2, 8, 0), "shrunk-at = 2\n"...)), PublishOptions{}))
		awaitSerial(t, []*testNode{n}, 2)
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes > 0 })
		closeNode(t, n.Node)

		wantNoError(t, os.Remove(filepath.Join(config.StateDir, "network")))
		n = m.start(testAddress(10), config)
		awaitSerial(t, []*testNode{n}, 2)
		usual := n.Status().UsualPrefixes
		if usual == 0 {
			t.Error("it has lost its usual size")
		}
	})
}
