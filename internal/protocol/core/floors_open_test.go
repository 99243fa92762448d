package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// All that the newcomer sees is what a small, honest network would send.
func TestANewcomerWithAStaleFloorServesInACut(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 1000, 1)
	s.prefixes = 450
	s.join(Config{MinPrefixes: 400})
	s.pass(time.Minute)
	got := s.pass(2 * time.Minute)
	knownbug.Shows(t, "k5-stale-floor", got.percent() > 15, "%.1f%% of %d samples are hostile", got.percent(), got.all)
}

// All that the node sees is what a cut under a stale floor would look like.
func TestACrowdThatLeavesHaltsAYoungNode(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 200, 1)
	s.prefixes = 320
	s.settle(Config{})
	s.prefixes = 200
	s.pass(3 * time.Minute)
	knownbug.Shows(t, "k19-passing-crowd", !s.victim.Serving(s.now), "%s", s.describe())
}

func TestTheLossOfAQuarterHaltsTheRest(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 200, 1)
	s.settle(Config{})
	s.prefixes = 150
	s.pass(3 * time.Minute)
	knownbug.Shows(t, "k20-loss-halts", !s.victim.Serving(s.now), "%s", s.describe())
}
