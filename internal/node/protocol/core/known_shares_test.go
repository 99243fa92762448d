package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The floor still bounds them. The share of so many first views has a standard error of 0.2 points.
func TestListsThatComeEightSecondsLateGiveAttackersMoreOfAFirstView(t *testing.T) {
	t.Parallel()
	var first share
	for seed := range uint64(60) {
		s := newSiege(t, 300, seed)
		s.runsAlready()
		s.shortlist(8*time.Second, func(s *siege, i int) prefix.Host { return s.host(i + s.prefixes) })
		s.boot(Config{})
		s.passUntil(true, time.Minute)
		got := s.pass(10 * time.Second)
		first = share{first.hostile + got.hostile, first.all + got.all}
	}
	first.wantAtMost(t, 12.5)
	knownbug.Shows(t, "late-lists-bias-a-first-view", first.percent() > 10.5, "they get %.1f%%", first.percent())
}

// The cloud counts for 10 prefixes, so attackers hold 100 of 510.
func TestATenthOfThePrefixesGetsAFifthBesideACappedCloudWithHalf(t *testing.T) {
	t.Parallel()
	s, cfg := newSiege(t, 1000, *sweepSeed), Config{MinPrefixes: RightFloor(510)}
	cfg.Rules.AS = byIndex(func(i int) int { return choose(i >= 500, 0, 100+i) })
	s.settle(cfg)
	got := s.pass(5 * time.Minute)
	got.wantAtMost(t, 21)
	knownbug.Shows(t, "cap-raises-other-attackers", got.percent() > 15, "they get %.1f%%", got.percent())
}
