package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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

// A cut leaves capped providers silent too. A node that started afresh for that would have to join again at the heal.
func TestACutUnderAMapCostsNoFreshStart(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{45 * time.Second, 2 * time.Minute} {
		onSeeds(t, fmt.Sprint(length), 4, func(t *testing.T, seed uint64) {
			s, cut := amongClouds(t, 5000, 10, 1000, seed), true
			var to prefix.Host
			s.sent = func(d datagram) { to = d.to }
			s.passes = func() bool { return !cut || s.isHostile(to) || indexOf(to)/10%5 < 2 }
			s.passUntil(false, notice)
			s.passWhile(false, length)
			cut = false
			if took := s.passUntil(true, time.Minute); s.victim.past.rejoined != 0 {
				t.Errorf("it has started afresh, and served after %v", took)
			}
			s.pass(time.Minute).wantAtMost(t, 12.5)
		})
	}
}
