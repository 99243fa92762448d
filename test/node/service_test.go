package node

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// At a fork all change at once. A longer key no longer fits the short handshakes that voters have agreed.
func TestAtAForkPeersSeeTheNewServiceWithin30SecondsAndNeverHalfOfIt(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, 20*time.Millisecond)
		keyOf := func(port uint16) []byte { return bytes.Repeat([]byte{byte(port)}, int(port)) }
		var mu sync.Mutex
		var neighbours []peersample.Peer
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for hood, err := range v.Nodes[0].Neighbours(ctx, peersample.NeighboursRequest{Count: 4}) {
				if err != nil {
					return
				}
				mu.Lock()
				neighbours = hood.Peers
				mu.Unlock()
			}
		}()
		var old uint16
		for _, port := range []uint16{0, 64, 8, 0} {
			for _, n := range v.Nodes {
				harness.WantNoError(t, n.SetService(port, keyOf(port)))
			}
			began, lastOld := time.Now(), time.Duration(0)
			harness.During(35*time.Second, func() {
				var peers []peersample.Peer
				for _, vote := range harness.PollOnce(t, v.Nodes[0].Node) {
					if peers = append(peers, vote.Peer); vote.Err != nil {
						t.Fatalf("%v after the change to %d: %v", time.Since(began), port, vote.Err)
					}
				}
				mu.Lock()
				defer mu.Unlock()
				for _, p := range append(append(peers, harness.Sample(t, v.Nodes[1].Node)...), neighbours...) {
					if !bytes.Equal(p.ServiceKey.Bytes(), keyOf(p.ServicePort)) || p.ServicePort != port && p.ServicePort != old {
						t.Fatalf("from %d to %d: port %d with key %v", old, port, p.ServicePort, p.ServiceKey)
					}
					if p.ServicePort != port {
						lastOld = time.Since(began)
					}
				}
			})
			mu.Lock()
			if t.Logf("port %d was last seen %v after the change", old, lastOld); lastOld > 30*time.Second || len(neighbours) != 4 {
				t.Errorf("and there are %d neighbours", len(neighbours))
			}
			mu.Unlock()
			old = port
		}
	})
}

func TestAServiceThatIsRefusedChangesNothing(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n, key := m.Start(harness.Address(0), harness.Member()), []byte{1}
		harness.WantNoError(t, n.SetService(1, key))
		key[0] = 2
		tooLong := n.SetService(2, make([]byte, peersample.MaxServiceKey+1))
		harness.CloseNode(t, n.Node)
		closed := n.SetService(3, nil)
		if s := n.Status(); !errors.Is(tooLong, peersample.ErrInvalidRequest) || !errors.Is(closed, peersample.ErrClosed) || s.ServicePort != 1 || s.ServiceKey.String() != "01" {
			t.Errorf("after %v and %v it publishes %d %v", tooLong, closed, s.ServicePort, s.ServiceKey)
		}
	})
}
