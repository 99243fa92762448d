package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Half of the prefixes are one cloud's, and the floor is right for the map.
func TestAFirstMapHaltsANodeWhoseFloorIsNotConfirmed(t *testing.T) {
	t.Parallel()
	for _, confirmed := range []time.Time{{}, today} {
		s := newSiege(t, 300, 1)
		s.floor = RightFloor(150)
		s.settle(Config{Confirmed: confirmed, WallClock: today})
		s.victim.SetMap(s.now, oneCloud(func(h prefix.Host) bool { return indexOf(h) >= 150 }))
		s.pass(3 * time.Minute)
		if serves := s.victim.Serving(s.now); confirmed.IsZero() {
			knownbug.Shows(t, "first-map-halts-unconfirmed", !serves, "%s", s.describe())
		} else if !serves {
			t.Error(s.describe())
		}
	}
}
