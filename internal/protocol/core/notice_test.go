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
