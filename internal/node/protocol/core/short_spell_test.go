package core

import (
	"math"
	"testing"
	"time"
)

// The node starts just over its floor, where attackers have 12%, and is cut further from its first round on.
// Whoever cuts chooses how few samples there are, and so how far their share can stray by chance.
func TestShortSpellsOfServingAreFairButForChance(t *testing.T) {
	t.Parallel()
	var all share
	for seed := range uint64(80) {
		s := newSiege(t, 2000, seed)
		s.blocked = s.prefixes * 17 / 100
		s.join(Config{Saved: s.decayedDisk(1)})
		s.passUntil(true, 5*time.Minute)
		s.blocked = s.prefixes * 35 / 100
		spell := s.pass(time.Minute)
		// A first view's seats are dealt about twice in such a spell.
		deviation := 100 * math.Sqrt(0.125*0.875*2/float64(spell.all))
		spell.wantAtMost(t, 12.5+4*deviation)
		all.hostile, all.all = all.hostile+spell.hostile, all.all+spell.all
	}
	all.wantAtMost(t, 13)
}
