package gossip

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/marcopolo/simnet"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAHostThatIsNobodysNeighbourLosesNothingInAStall(t *testing.T) {
	for _, stall := range []time.Duration{2 * time.Second, 7 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(stall), func(t *testing.T) { inBubble(t, func(t *testing.T) { testStall(t, stall) }) })
	}
}

func testStall(t *testing.T, stall time.Duration) {
	var heldUntil atomic.Int64
	internet := &simnet.Simnet{Logger: quiet, LatencyFunc: func(*simnet.Packet) time.Duration {
		return 20*time.Millisecond + max(0, time.Until(time.Unix(0, heldUntil.Load())))
	}}
	internet.Start()
	t.Cleanup(internet.Close)
	neighbour := newHost(t, internet, 0, 0)
	from, _ := subscribe(t, joinOurs(t, neighbour, nil), topic)

	// Its link takes seconds to catch up, which must not count against the neighbour.
	home := &member{Host: newHostOn(t, internet, simnet.LinkSettings{BitsPerSecond: 500e3}, 1, 0)}
	source := make(script, 1)
	source <- hoodOf(t, neighbour)
	score := pubsub.PeerScoreParams{BehaviourPenaltyWeight: -10, BehaviourPenaltyThreshold: 6, BehaviourPenaltyDecay: 0.99}
	ps, err := New(t.Context(), home.Host, source, Options{Score: score})
	must(t, err)
	_, blocks := subscribe(t, ps, topic)
	go home.read(t.Context(), blocks)
	settle()

	heldUntil.Store(time.Now().Add(stall).UnixNano())
	const sent = 400
	for range sent {
		must(t, from.Publish(t.Context(), make([]byte, 3000)))
		time.Sleep(heartbeat)
	}
	settle()
	home.mu.Lock()
	defer home.mu.Unlock()
	if len(home.delays) != sent {
		t.Errorf("%d of %d blocks came", len(home.delays), sent)
	}
}

// One copy of each block would take two fifths of the link, and 0.4 s.
func TestAHostThatIsNobodysNeighbourKeepsUpOnAThinLink(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		eight := []int{1, 2, 3, 4, 5, 6, 7, 8}
		seats := slices.Concat([]seat{{50e6, eight}}, slices.Repeat([]seat{{50e6, nil}}, len(eight)), []seat{{1e6, eight}})
		delays := delaysAfter(t, seats, func(first *pubsub.Topic) {
			for range 30 {
				publishEvery(t, first, heartbeat, 1, 50e3)
				publishEvery(t, first, heartbeat, 9, 8)
			}
		})[len(seats)-1]
		oldest := slices.Max(delays)
		knownbug.Shows(t, "gossip-thin-downlink-falls-behind", oldest > 1500*time.Millisecond, "%d came, one after %v", len(delays), oldest)
	})
}
