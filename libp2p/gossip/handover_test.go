package gossip

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/marcopolo/simnet"

	"github.com/tessellate/peersample"
)

// namedScript is a script whose node has an ID of its own.
type namedScript struct {
	script
	id peersample.ID
}

func (s namedScript) ID() peersample.ID { return s.id }

// A daemon that has restarted reports its slots as they fill, and in a large network none has its old holder.
func TestNoBlockIsLostWhenAllNeighboursChange(t *testing.T) {
	for _, c := range []struct {
		count      int
		oneWay     time.Duration
		subscribes bool
	}{{8, 150 * time.Millisecond, false}, {8, 600 * time.Millisecond, true}, {1, 400 * time.Millisecond, false}, {2, 400 * time.Millisecond, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				internet := newInternetOf(t, func(*simnet.Packet) time.Duration { return c.oneWay })
				const sent = 150
				var peers []peersample.Peer
				var reached [sent]atomic.Bool
				for i := range 2 * c.count {
					h, source := newHost(t, internet, 1+i, 0), namedScript{make(script), peersample.ID{byte(1 + i)}}
					ps, err := New(t.Context(), h, source, Options{Logger: quiet})
					must(t, err)
					joined, err := ps.Join(topic)
					must(t, err)
					_, err = joined.Subscribe(pubsub.WithMessageFilter(func(m *pubsub.Message) bool { reached[m.Data[0]].Store(true); return false }))
					must(t, err)
					p := hoodOf(t, h).Peers[0]
					p.ID = source.id
					peers = append(peers, p)
				}
				source := make(script)
				ps, err := New(t.Context(), newHost(t, internet, 0, 0), source, Options{Count: c.count, Logger: quiet})
				must(t, err)
				joined, err := ps.Join(topic)
				if must(t, err); c.subscribes {
					_, err = joined.Subscribe(pubsub.WithBufferSize(sent))
					must(t, err)
				}
				source <- peersample.Neighbourhood{Peers: peers[:c.count]}
				time.Sleep(time.Minute)
				for i := range sent {
					if filled := i/5 - 1; i%5 == 0 && filled > 0 && filled <= c.count {
						source <- peersample.Neighbourhood{Peers: peers[c.count:][:filled]}
					}
					must(t, joined.Publish(t.Context(), []byte{byte(i)}))
					time.Sleep(time.Second / 10)
				}
				settle()
				for i := range reached {
					if !reached[i].Load() {
						t.Fatalf("block %d reached nobody", i)
					}
				}
				if left := len(joined.ListPeers()); left != c.count {
					t.Errorf("it is left with %d peers", left)
				}
			})
		})
	}
}
