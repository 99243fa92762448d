package peersample

import (
	"testing"
	"time"
)

// The nodes are all on IPv4, so they can't see whether the network has IPv6 nodes.
func TestOneFamilyOfAPrivateNetworkSuggestsALowerFloorOnlyIfItHasMetTheFloor(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice := newPublisher(t, 1)
		others := m.following(alice.file(1, 8, 0), 14)
		never := m.start(testAddress(14), Config{NetworkFile: newPublisher(t, 2).file(1, 20, 0)})
		once := m.start(testAddress(15), Config{NetworkFile: newPublisher(t, 3).file(1, 13, 0)})
		awaitAll(t, []*testNode{once}, "it serves", func(s Status) bool { return s.Serving })
		for _, n := range others[9:] {
			closeNode(t, n.Node)
		}
		time.Sleep(5 * time.Minute)

		for _, c := range []struct {
			n         *testNode
			by        publisher
			suggested int
		}{{never, newPublisher(t, 2), 20}, {once, newPublisher(t, 3), 8}} {
			census, blind := c.n.Census(), c.n == never
			if census.SuggestedMinPrefixes != c.suggested || census.OneFamily != blind {
				t.Errorf("under the floor %d it suggests %d: %s", census.MinPrefixes, census.SuggestedMinPrefixes, census.Advice)
			}
			err := c.n.Publish(c.by.sign(t, append(c.by.file(2, 8, 0), "shrunk-at = 2\n"...)), PublishOptions{})
			if blind {
				wantText(t, err, "one address family")
			} else {
				wantNoError(t, err)
			}
		}
	})
}
