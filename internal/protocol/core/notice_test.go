package core

import (
	"testing"
	"time"
)

// These are the times that the lab's judge allows, each at the shallowest cut for which it does.
func TestShallowestDeepCutsAreNoticedInTime(t *testing.T) {
	t.Parallel()
	for percent, limit := range map[int]time.Duration{30: 40 * time.Second, 40: 20 * time.Second} {
		for seed := range uint64(12) {
			s := newSiege(t, 2000, seed)
			s.settle(Config{})
			s.blocked = s.prefixes * percent / 100
			s.passUntil(false, limit)
		}
	}
}

// One cut takes 12 s, give or take 2, so only the mean of many shows that a node has become slower.
func TestCutOfAHalfUnderAStaleFloorIsUsuallyNoticedSoon(t *testing.T) {
	t.Parallel()
	const cuts, limit = 20, 14 * time.Second
	s := newSiege(t, 5000, 1)
	s.floor = s.prefixes / 3
	s.tellEveryLie()
	s.settle(Config{})
	var sum time.Duration
	for range cuts {
		s.blocked = s.prefixes / 2
		sum += s.passUntil(false, 40*time.Second)
		s.blocked = 0
		s.passUntil(true, 20*time.Second)
		s.passWhile(true, time.Minute)
	}
	if sum/cuts > limit {
		t.Errorf("it takes %v on average", sum/cuts)
	}
}
