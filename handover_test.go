package peersample

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAHandoverStartsANodeWhoseKeptFilesAreDamaged(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob := newPublisher(t, 1), newPublisher(t, 2)
		handover := alice.sign(t, bob.file(2, 9, 1))
		config := Config{NetworkFile: alice.file(1, 8, 1), StateDir: t.TempDir()}
		n := m.start(testAddress(0), config)
		wantNoError(t, n.Publish(handover, PublishOptions{Force: true}))
		closeNode(t, n.Node)
		config.NetworkFile = handover
		closeNode(t, m.start(testAddress(0), config).Node)

		wantNoError(t, os.WriteFile(filepath.Join(config.StateDir, "network"), nil, 0o600))
		wantInForce(t, m.start(testAddress(0), config), 2, FileLocal, 9, 1)
		wantInForce(t, m.start(testAddress(2), Config{NetworkFile: handover}), 2, FileLocal, 9, 1)
	})
}
