package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Honest lists name such a crowd, and so look like those of liars.
func TestACrowdThatIsSilentOnlyToOneNodeMakesItForgetNoTenants(t *testing.T) {
	t.Parallel()
	const lone, tenants = 840, 176
	for seed := range uint64(4) {
		s := amongClouds(t, 1000, 8, 4000, seed)
		s.honest = func(i int, _, _ *wire.Packet) time.Duration {
			if i >= lone+tenants {
				return never
			}
			return 0
		}
		s.answerPulls(func(fake prefix.Host) []prefix.Host { return []prefix.Host{fake} })
		fewest := tenants
		for range 150 {
			s.pass(time.Second)
			known := 0
			for i := range tenants {
				if s.novelty(s.host(lone+i)) == memory.Known {
					known++
				}
			}
			fewest = min(fewest, known)
		}
		if fewest < tenants*9/10 {
			t.Errorf("siege %d: it knows only %d tenants of %d", seed, fewest, tenants)
		}
	}
}
