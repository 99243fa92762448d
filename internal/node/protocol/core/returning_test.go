package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// In a small network a first view asks each prefix several times. Attackers decline once, are
// forgotten, and call again, while they hold back their other answers so as not to be seated yet.
func TestLeavingAndReturningGainsNothingInAFirstView(t *testing.T) {
	t.Parallel()
	for _, prefixes := range []int{40, 100, 200} {
		var first share
		for seed := range uint64(5) {
			s := newSiege(t, prefixes, seed)
			asked, declined := map[wire.Nonce]bool{}, map[prefix.Host]Instant{}
			s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
				if request.Kind != wire.Challenge || request.Flags&wire.Seat == 0 {
					return 0
				}
				if asked[request.Nonce] {
					return never
				}
				if asked[request.Nonce] = true; s.now-declined[fake] < 2*Step {
					return 3 * time.Second
				}
				declined[fake], reply.Flags = s.now, wire.NotServing
				s.send(fake, Step, &wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: s.victim.cookie(fake)})
				return 0
			}
			s.join(Config{Seeds: []prefix.Host{s.host(prefixes - 1)}})
			s.passUntil(true, time.Minute)
			first.addView(s.victim, s.isHostile)
		}
		first.wantAtMost(t, 15)
	}
}
