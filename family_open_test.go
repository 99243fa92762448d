package peersample

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The nodes are bound to IPv4 addresses, so they can't tell whether the network has IPv6 nodes.
func TestOneFamilyOfAPrivateNetworkSuggestsALowerFloor(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		m.crowd(0, 12)
		config := member()
		config.MinPrefixes = 20
		n := m.start(testAddress(12), config)
		time.Sleep(90 * time.Second)
		census := n.Census()
		knownbug.Shows(t, "private-one-family-sets-floor", census.SuggestedMinPrefixes < 20, "it suggests %d: %s", census.SuggestedMinPrefixes, census.Advice)
	})
}
