package peersample

import (
	"testing"
	"time"
)

func TestAThiefsWordOfALossEndsWithNewKeys(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		alice, bob := newPublisher(t, 1), newPublisher(t, 2)
		n := m.following(alice.file(1, 8, 0), 10)[1]
		wantNoError(t, n.Publish(alice.sign(t, append(alice.file(1000, 8, 0), "shrunk-at = 1000\n"...)), PublishOptions{}))
		wantNoError(t, n.SetNetworkFile(bob.file(2, 8, 0), Floors{}))
		await(t, 5*time.Minute, "it knows the usual size", func() bool { return n.Status().UsualPrefixes > 0 })

		wantNoError(t, n.Publish(bob.sign(t, append(bob.file(3, 8, 0), "shrunk-at = 3\n"...)), PublishOptions{}))
		usual := n.Status().UsualPrefixes
		if usual > 0 {
			t.Errorf("after word of a loss its usual size is %d", usual)
		}
	})
}
