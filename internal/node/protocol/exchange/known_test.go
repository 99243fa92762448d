package exchange

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestPeersWhoseServiceKeysGrowPassForAFullLink(t *testing.T) {
	asker, peer := haveMet(t)
	for size := range 30 {
		peer.ServiceKey = make([]byte, 33+size)
		meet(t, asker, peer, 1)
	}
	knownbug.Shows(t, "longer-service-key-starves-draws", asker.Repeating(), "no packet was lost, and it finds its link full: %v", asker.Repeating())
}
