package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The pauses begin before the cut or with it. Attackers answer at once, and honest peers may be starved too.
func TestNoRoundComes17SecondsIntoADeepCutHoweverANodeIsPausedOrStarved(t *testing.T) {
	t.Parallel()
	onSeeds(t, "case", 120, func(t *testing.T, seed uint64) {
		s := newSiege(t, []int{30, 140, 2000}[seed%3], seed)
		s.join(Config{})
		s.passUntil(true, time.Minute)
		s.blocked = s.prefixes * oneOf(s.random, 0, 0, 15, 23) / 100
		s.pass(40 * time.Second)
		pause, runs, late := 1+s.random.IntN(31), 1+s.random.IntN(8), s.random.IntN(2) == 0
		lag, full := oneOf(s.random, 1, 1, 6, 11), s.random.IntN(2) == 0
		s.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return Step * time.Duration(s.random.IntN(lag)) }
		cut := s.now + Step*time.Duration(s.random.IntN(60))
		check := func() {
			if s.now >= cut {
				s.blocked = s.prefixes * 40 / 100
			}
			if s.victim.sample() != nil && s.now > cut+20*time.Second-MaxAhead {
				t.Fatalf("with pauses of %d steps after %d, it serves %v into the cut: %s", pause, runs, s.now-cut, s.describe())
			}
		}
		for s.now < cut+time.Minute {
			for n := 0; n < runs || late && s.advanced != s.now; n++ {
				s.step()
				check()
			}
			for ; !late && len(s.flying) > 0; s.flying = s.flying[1:] {
				s.carry(s.flying[0])
			}
			stall := Step * time.Duration(pause)
			if s.pause(stall); late && stall > SendTime {
				s.victim.SentLate(s.now)
			}
			if check(); full {
				s.victim.SetLate(stall)
			}
		}
	})
}
