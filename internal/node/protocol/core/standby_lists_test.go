package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// They count for the floor, so a node that has forgotten one must hear of it as soon as of any other.
func TestListsNamePeersOnStandbyAsOftenAsOthers(t *testing.T) {
	t.Parallel()
	const oneIn = 7
	s := newSiege(t, 700, *sweepSeed)
	s.honest = func(i int, _, reply *wire.Packet) time.Duration {
		if reply.Kind == wire.Answer && i%oneIn == 0 {
			reply.Flags |= wire.Standby
		}
		return 0
	}
	s.settle(Config{})
	for _, flags := range []wire.Flags{0, wire.Crawl} {
		var idle, all float64
		for caller := range 100 {
			s.pass(2 * time.Second)
			for _, host := range s.victim.pull(s.host(s.hostile+caller), flags).Tips.AppendHosts(nil) {
				if i := indexOf(host); i >= s.hostile {
					idle, all = idle+float64(oneIf(i%oneIn == 0)), all+1
				}
			}
		}
		if ofDue := idle / all * oneIn; ofDue < 0.8 || ofDue > 1.2 {
			t.Errorf("with the flags %v they have %.2f of their share of the lists", flags, ofDue)
		}
	}
}
