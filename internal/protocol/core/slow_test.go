package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// An Answer has no token if it comes from an earlier release, or beside a long service key.
// The loss is that of a tenth each way.
func TestNodeOnASlowLinkServesAmongPeersWithoutTokens(t *testing.T) {
	t.Parallel()
	refused := func(tokens bool) (total time.Duration) {
		s := newSiege(t, 160, 1)
		s.hostile, s.lag, s.loss = 0, 2750*time.Millisecond, 0.2
		s.honest = func(_ int, _, reply *wire.Packet) time.Duration {
			if !tokens {
				reply.Path = nil
			}
			return 0
		}
		s.join(Config{})
		s.pass(time.Minute)
		for range 2 * time.Minute / Step {
			if s.step(); !s.serving() {
				total += Step
			}
		}
		return total
	}
	if total := refused(true); total > 0 {
		t.Fatalf("among peers with tokens it refuses for %v", total)
	}
	total := refused(false)
	if total > 0 {
		t.Errorf("it refuses for %v of its second and third minutes", total)
	}
}
