package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// promisedVariety is what 20 rounds should hold of the prefixes of independent draws.
const promisedVariety = 0.98

func TestRoundsAreDependentAtTheCapOfDraws(t *testing.T) {
	t.Parallel()
	s, c := idleSiege(t, 12_000), &caller{habit: habit{gap: usualGap, sizes: []int{500}}}
	s.serve(time.Minute, c)
	s.serve(10*time.Second, c)
	knownbug.Shows(t, "k77-dependent-at-the-cap", c.tooSoon > 0, "%d seats came too soon, at %d draws a second", c.tooSoon, s.victim.view.DrawsPerSecond())
}

func TestTwoNamelessCallersMeetTooFewPeersAtFirst(t *testing.T) {
	t.Parallel()
	s, nameless := idleSiege(t, 3000), habit{gap: usualGap, unstated: true}
	first, second := &caller{habit: nameless}, &caller{habit: nameless}
	s.serve(6*time.Second, first, second)
	met := first.seen.variety(0, 3000)
	knownbug.Shows(t, "k78-nameless-at-a-start", met < promisedVariety, "one met %.2f", met)
}

func TestRoundsAreDependentAfterAJumpInDemand(t *testing.T) {
	t.Parallel()
	s, c := idleSiege(t, 3000), &caller{habit: habit{gap: fastGap, sizes: []int{40}}}
	s.serve(2*time.Second, c)
	knownbug.Shows(t, "k79-dependent-after-a-jump", c.tooSoon > 0, "%d of %d seats came too soon", c.tooSoon, 40*c.calls)
}

func TestStreaksOfFortyRoundsAreTooCommon(t *testing.T) {
	t.Parallel()
	const prefixes, length, no, trials = 12_000, 40, 0.2, 5000
	s, c := idleSiege(t, prefixes), &caller{habit: habit{gap: usualGap}}
	s.serve(1000*usualGap, c)
	seen := spells{c.seen}
	times := seen.streakChance(length, no, trials, s.random) / seen.independent(prefixes, s.random).streakChance(length, no, trials, s.random)
	knownbug.Shows(t, "k80-long-streaks", times > 1.15, "%.1f times as common as with independent draws", times)
}
