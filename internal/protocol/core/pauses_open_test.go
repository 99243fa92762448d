package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestPausesDuringAStartCanLeaveGapsInTheDraws(t *testing.T) {
	t.Parallel()
	fewest := float64(DefaultDraws)
	for seed := range uint64(16) {
		s := newSiege(t, 2000, seed)
		s.settle(Config{})
		for range 7 {
			s.pause(6500 * time.Millisecond)
			s.pass(8 * time.Second)
		}
		s.pass(time.Minute)
		for range 7 {
			fewest = min(fewest, s.draws(3*time.Second))
		}
	}
	knownbug.Shows(t, "pauses-in-a-start", fewest < DefaultDraws/2, "for 3 s it draws %.0f a second", fewest)
}
