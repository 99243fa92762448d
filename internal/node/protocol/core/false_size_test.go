package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Attackers are a third of the answers in the split. Those are still the latest while the heal makes the memory grow.
func TestAHostileTenthsSizeIsNotBelievedAsTheMemoryGrows(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 6, func(t *testing.T, seed uint64) {
		s := newSiege(t, 3000, seed)
		s.tell(lies[0])
		list := s.tactic
		s.tactic = func(fake prefix.Host, request, reply *wire.Packet) time.Duration {
			reply.Facts.Size = 65_535
			return list(fake, request, reply)
		}
		s.blocked = s.prefixes * 7 / 10
		s.hidden = s.hostile + s.blocked
		s.boot(Config{})
		s.each = func() {
			if stated := s.victim.status().Stated; stated > s.prefixes {
				t.Fatalf("it believes in %d: %s", stated, s.describe())
			}
		}
		s.passWhile(false, time.Minute)
		s.blocked, s.hidden = 0, 0
		for i := range s.prefixes {
			s.victim.memory.Vouch(s.victim.x.Rules.Of(s.host(i)), s.host(i))
		}
		s.passUntil(true, time.Minute)
	})
}
