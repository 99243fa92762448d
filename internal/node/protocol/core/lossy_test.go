package core

import (
	"testing"
	"time"
)

// Spacing costs a voter a third more wake-ups, and helps no challenge whose host is dead.
func TestDeadHostsSeldomPassForAPolicer(t *testing.T) {
	var steps, lossy float64
	for seed := range uint64(12) {
		s := newSiege(t, 3000, seed)
		s.join(Config{})
		s.passUntil(true, time.Minute)
		s.pass(time.Minute)
		s.blocked = s.prefixes * 14 / 100
		s.each = func() { steps, lossy = steps+1, lossy+float64(oneIf(s.victim.Lossy())) }
		s.pass(time.Minute)
	}
	if t.Logf("%v of %v steps are lossy", lossy, steps); lossy > steps/10 {
		t.Fail()
	}
}
