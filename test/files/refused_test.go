package files

import (
	"errors"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestAFileThatPublishRefusedDoesNotComeIntoForceAtARestart(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice := harness.NewPublisher(t, 1)
		config := peersample.Config{NetworkFile: alice.File(1, 16, 1), StateDir: t.TempDir()}
		n := m.Start(harness.Address(0), config)
		if err := n.Publish(alice.Sign(t, alice.File(2, 160, 1)), peersample.PublishOptions{}); !errors.Is(err, peersample.ErrFileDoubtful) {
			t.Fatalf("the mistyped floor gets %v", err)
		}
		harness.CloseNode(t, n.Node)
		if s := m.Start(harness.Address(0), config).Status(); s.NetworkFile.Serial != 1 || s.Floor != 16 {
			t.Errorf("it restarts with the floor %d of %+v", s.Floor, s.NetworkFile)
		}
	})
}
