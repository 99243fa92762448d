package reach

import (
	"testing"
	"time"
)

// Each run is one that a node among 2,000 prefixes had, in a cut of 34% with late attackers, or behind a full router.
func TestChanceAndLateAttackersDoNotAddUpToAChoke(t *testing.T) {
	for _, c := range []struct {
		tries, answered, late int
		chokes                bool
	}{
		{105, 60, 17, false}, {140, 81, 20, false}, {105, 70, 25, false}, {173, 120, 39, false},
		{207, 67, 17, true}, {276, 118, 25, true}, {114, 73, 43, true},
	} {
		r := newRig(t, 1, 1600, 2000, 2000)
		r.until(true, time.Minute)
		r.live = 600
		r.until(false, time.Minute)
		m := &r.Meter
		for tick := range int64(repeatTicks + recentTicks) {
			m.clear(m.newest - tick)
		}
		*m.at(m.newest - repeatTicks) = tally{float32(c.tries), float32(2000 * c.tries), float32(2000 * c.answered), float32(2000 * (c.answered - c.late))}
		if r.watchLink(); r.Choked() != c.chokes {
			t.Errorf("%+v: it has choked: %v", c, r.Choked())
		}
	}
}
