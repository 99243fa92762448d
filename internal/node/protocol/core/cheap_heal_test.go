package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A cut leaves full prefixes silent, as a crowd does that has left. But no list can help with it.
func TestACutAndItsHealCostFewListsWhicheverPrefixesAreFull(t *testing.T) {
	t.Parallel()
	const size = 6000
	for name, isFull := range map[string]func(i, cut int) bool{
		"a fifth":       func(i, _ int) bool { return i%5 == 0 },
		"all":           func(int, int) bool { return true },
		"only the lost": func(i, cut int) bool { return i >= size/10 && i < size/10+cut },
	} {
		for seed, cut := range []int{size * 15 / 100, size / 2} {
			t.Run(fmt.Sprint(name, cut), func(t *testing.T) {
				t.Parallel()
				s, pulls := newSiege(t, size, uint64(seed)), 0
				s.neighbours = func(i int) int { return 9 * oneIf(isFull(i, cut)) }
				s.settle(Config{Seeds: s.holders(0, 1)})
				s.sent = func(d datagram) { pulls += oneIf(d.parse().Kind == wire.Pull) }
				s.blocked = cut
				s.pass(20 * time.Second)
				s.hidden = s.hostile + cut
				s.pass(25 * time.Second)
				s.blocked, s.hidden = 0, 0
				s.passUntil(true, 15*time.Second)
				s.pass(45 * time.Second)
				// Gossip takes one a second, and a renewal would add 94.
				if pulls > 130 {
					t.Errorf("it has sent %d pulls", pulls)
				}
			})
		}
	}
}
