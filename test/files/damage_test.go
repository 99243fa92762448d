package files

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestDamageToTheSavedFilesRevivesNoKey(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, bob := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		config := peersample.Config{NetworkFile: alice.Sign(t, alice.File(1, 8, 0)), StateDir: t.TempDir()}
		n := m.Start(harness.Address(1), config)
		harness.WantNoError(t, n.Publish(alice.Sign(t, bob.Sign(t, bob.Rotation(1, 2, 8, 0))), harness.Forced))
		path := filepath.Join(config.StateDir, "network")
		for tenth := range 10 {
			harness.CloseNode(t, n.Node)
			saved, err := os.ReadFile(path)
			harness.WantNoError(t, err)
			saved[len(saved)*tenth/10] ^= 1
			harness.WantNoError(t, os.WriteFile(path, saved, 0o600))
			n = m.Start(harness.Address(1), config)
			if aside, _ := os.ReadFile(path + ".damaged"); !bytes.Equal(aside, saved) {
				t.Error("the damaged file is not kept")
			}
			if n.Publish(alice.Sign(t, alice.File(3, 8, 0)), harness.Forced) == nil {
				t.Fatal("it takes a file from the replaced key")
			}
		}
	})
}
