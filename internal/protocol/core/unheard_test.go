package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Under an outgrown floor a node soon stops its crawl. Attackers fill their lists with prefixes that it knows.
func TestANewcomerKnowsHowMuchItHasYetToHearOfAtAnyPaceOfGossip(t *testing.T) {
	t.Parallel()
	for seed, names := range []int{12, 24, 60, plainHolders} {
		for _, size := range []int{3000, 12_000} {
			s := newSiege(t, size, uint64(seed))
			s.floor = size * 2 / 5
			s.answerLying(func(int) prefix.Host { return prefix.Host{} })
			s.honest = func(i int, _, reply *wire.Packet) time.Duration {
				if reply.Kind == wire.Peers && s.serving() {
					reply.Tips = wire.AppendTips(nil, s.holders(i, names))
				}
				return 0
			}
			s.join(Config{})
			s.passUntil(true, time.Minute)
			for i := range 30 {
				s.pass(20 * time.Second)
				status := s.victim.status()
				// A census has an error of a hundredth besides.
				if lacks := 1 - float64(status.Remembered)/float64(size); status.Unheard < lacks-0.01 || i > 1 && status.Unheard > 6*lacks+0.05 {
					t.Errorf("among %d, with lists of %d: at reading %d it lacks %.3f, and states %.3f", size, names, i, lacks, status.Unheard)
				}
			}
			if unheard := s.victim.status().Unheard; names == plainHolders && unheard > 0 {
				t.Errorf("after 10 minutes of whole lists it states %.3f", unheard)
			}
		}
	}
}
