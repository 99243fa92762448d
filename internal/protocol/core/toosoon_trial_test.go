package core

import (
	"testing"
	"time"
)

// TestWhatRoundsCostBeyondTheDraws measures. It fails if any round says that it came too soon.
func TestWhatRoundsCostBeyondTheDraws(t *testing.T) {
	nameless := habit{gap: usualGap, unstated: true}
	for _, c := range []struct {
		name       string
		warm, span time.Duration
		habits     []habit
	}{
		{"usual", 0, 30 * time.Second, []habit{{gap: usualGap}}},
		{"cap", time.Minute, 30 * time.Second, []habit{{gap: usualGap, sizes: []int{500}}}},
		{"two nameless", 0, 15 * time.Second, []habit{nameless, nameless}},
		{"two named", 0, 15 * time.Second, []habit{{gap: usualGap}, {gap: usualGap}}},
		{"jump", 0, 15 * time.Second, []habit{{gap: fastGap, sizes: []int{40}}}},
	} {
		for _, draws := range []int{20, 40} {
			s := newSiege(t, 12_000, 1)
			s.settle(Config{DrawsPerSecond: draws})
			var callers []*caller
			for _, h := range c.habits {
				callers = append(callers, &caller{habit: h})
			}
			s.serve(c.warm, callers...)
			first := callers[0]
			first.calls, first.refused = 0, 0
			rate := s.serve(c.span, callers...)
			t.Logf("%s, %d draws: %d of %d refused, %d seats too soon, %.0f challenges a second", c.name, draws, first.refused, first.calls+first.refused, first.tooSoon, rate)
			if first.tooSoon > 0 {
				t.Fail()
			}
		}
	}
}
