package reach

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestWordOfALossThatComesAgainIsNoNews(t *testing.T) {
	saved := Usual{All: 1000, ShrunkAt: 5}
	// The node has lost its signed files, and perhaps restarts before it has fetched them all.
	for _, starts := range [][]uint32{{0}, {2}, {0, 0}, {5, 0}} {
		kept := saved
		var s Size
		for _, shrunkAt := range starts {
			s = NewSize(Floors{All: 8, ShrunkAt: shrunkAt}, 0.8, kept, 0)
			kept = s.Lasting()
		}
		for _, again := range []uint32{2, 5} {
			if s.SetFloors(Floors{All: 8, ShrunkAt: again}); s.Usual() != saved.All {
				t.Errorf("after starts at %v and the word %d, the usual size is %v", starts, again, s.Usual())
			}
		}
		if s.SetFloors(Floors{All: 8, ShrunkAt: 6}); s.Usual() != 0 {
			t.Errorf("after starts at %v, a later loss leaves %v", starts, s.Usual())
		}
	}
}

func TestAThiefsWordDoesNotOutlastTheRecovery(t *testing.T) {
	stolen, recovered := Floors{All: 8, ShrunkAt: 4_000_000_000}, Floors{All: 8}
	reloaded := NewSize(stolen, 0.8, Usual{All: 1000, ShrunkAt: stolen.ShrunkAt}, 0)
	restarted := NewSize(recovered, 0.8, reloaded.Lasting(), 0)
	reloaded.SetFloors(recovered)
	restarted.see(fetchTime+1, 1000)
	for name, s := range map[string]Size{"a reload": reloaded, "a restart": restarted} {
		if s.Usual() == 0 {
			t.Errorf("%s has dropped the usual size", name)
		}
		if s.SetFloors(Floors{All: 8, ShrunkAt: 6}); s.Usual() != 0 {
			t.Errorf("after %s, a cure leaves the usual size %v", name, s.Usual())
		}
	}
}

func TestAThiefsWordIsGoneAtOnceAfterARestart(t *testing.T) {
	s := NewSize(Floors{All: 8}, 0.8, Usual{All: 1000, ShrunkAt: 4_000_000_000}, 0)
	s.SetFloors(Floors{All: 8, ShrunkAt: 6})
	knownbug.Shows(t, "thief-word-outlasts-recovery", s.Usual() > 0, "a cure leaves the usual size %v", s.Usual())
}
