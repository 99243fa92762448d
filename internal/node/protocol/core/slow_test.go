package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The loss is that of a tenth each way. Two round trips would not fit in a request's life.
func TestNodeOnASlowLinkServesAmongPeersWithAnyServiceKey(t *testing.T) {
	t.Parallel()
	for _, keyBytes := range []int{0, wire.MaxServiceKey} {
		s := newSiege(t, 160, 1)
		s.hostile, s.lag, s.loss = 0, 2750*time.Millisecond, 0.2
		s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
			reply.ServiceKey = make([]byte, keyBytes)
			return 0
		}
		s.join(Config{})
		s.pass(time.Minute)
		var refused time.Duration
		for range 2 * time.Minute / Step {
			if s.step(); !s.serving() {
				refused += Step
			}
		}
		if refused > 0 {
			t.Errorf("among keys of %d bytes it refuses for %v of its second and third minutes", keyBytes, refused)
		}
	}
}
