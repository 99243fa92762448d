package core

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var longStreaks = flag.Bool("long-streaks", false, "measure the odds of streaks of over 20 rounds")

// Seats come again after 20 rounds, so longer streaks are commoner than with independent draws. More draws must make them rarer.
func TestOddsOfLongStreaks(t *testing.T) {
	if !*longStreaks {
		t.Skip("it takes a minute; pass -long-streaks")
	}
	const prefixes, no, trials = 12_000, 0.2, 100_000
	for _, h := range []habit{{gap: usualGap}, {gap: fastGap}, {gap: usualGap, unstated: true}} {
		t.Run(fmt.Sprintf("%d a second, unstated %v", time.Second/h.gap, h.unstated), func(t *testing.T) {
			t.Parallel()
			var longest []float64
			for _, least := range []int{DefaultDraws, FastestDraws} {
				s, c := newSiege(t, prefixes, 1), &caller{habit: h}
				s.settle(Config{DrawsPerSecond: least})
				s.serve(time.Minute, c)
				line := fmt.Sprintf("%.0f draws:", s.serve(10_000*h.gap, c))
				seen, chance := spells{c.seen}, 0.0
				ideal := seen.independent(prefixes, s.random)
				for _, length := range []int{20, 30, 40, 60} {
					chance = seen.streakChance(length, no, trials, s.random)
					line += fmt.Sprintf("  %d rounds %.1e (%.2f times)", length, chance, chance/ideal.streakChance(length, no, trials, s.random))
				}
				t.Log(line)
				longest = append(longest, chance)
			}
			if !h.unstated && longest[1] > 0.75*longest[0] {
				t.Error("more draws do not make them rarer")
			}
		})
	}
}
