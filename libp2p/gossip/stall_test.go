package gossip

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/marcopolo/simnet"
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
	from, _ := subscribe(t, joinOurs(t, neighbour, nil, longQueues...), topic)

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
		time.Sleep(time.Second / 10)
	}
	settle()
	home.mu.Lock()
	defer home.mu.Unlock()
	if len(home.delays) != sent {
		t.Errorf("%d of %d blocks came", len(home.delays), sent)
	}
}

// With the default queues both lose some of a long stall's messages.
func TestAStalledHomeGetsAsMuchAsWithPlainGossipsub(t *testing.T) {
	for _, stall := range []time.Duration{2 * time.Second, 12 * time.Second} {
		ours, plain := load{withHome(mixed(9), 500e3), nil, func(w *world) {
			w.stallLast(stall)
			w.send(0, time.Second/10, 200, 3000)
		}}.beside(t)
		wantAsGood(t, ours.delays[9], plain.delays[9])
	}
}
