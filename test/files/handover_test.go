package files

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestAHandoverStartsANodeWhoseKeptFilesAreDamaged(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		handover := alice.Sign(t, bob.File(2, 9, 1))
		config := peersample.Config{NetworkFile: alice.File(1, 8, 1), StateDir: t.TempDir()}
		n := m.Start(harness.Address(0), config)
		harness.WantNoError(t, n.SetNetworkFile(handover, peersample.Floors{}))
		harness.CloseNode(t, n.Node)
		config.NetworkFile = handover
		harness.CloseNode(t, m.Start(harness.Address(0), config).Node)

		harness.WantNoError(t, os.WriteFile(filepath.Join(config.StateDir, "network"), nil, 0o600))
		wantInForce(t, m.Start(harness.Address(0), config), 2, peersample.FileLocal, 9, 1)
		wantInForce(t, m.Start(harness.Address(2), peersample.Config{NetworkFile: handover}), 2, peersample.FileLocal, 9, 1)
	})
}
