package peersample

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/policy/netfile"
)

// The last release refuses a file in which a family's floor is under half of min-prefixes.
func TestAFileThatTheLastReleaseRefusesIsPublished(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		nodes := m.following(append(alice.file(1, 8, 0), "min-prefixes-ipv4 = 4\n"...), 12)
		time.Sleep(30 * time.Second)
		signed, err := netfile.Sign(append(alice.file(2, 9, 0), "min-prefixes-ipv4 = 4\n"...), alice.secret)
		if err == nil {
			err = nodes[0].Publish(signed, PublishOptions{})
		}
		knownbug.Shows(t, "family-floor-shuts-out-old-nodes", err == nil, "signing and publishing gave %v", err)
	})
}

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
