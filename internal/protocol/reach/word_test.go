package reach

import (
	"testing"
	"time"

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

func TestAThiefsWordDoesNotOutlastAReload(t *testing.T) {
	stolen := Floors{All: 8, ShrunkAt: 4_000_000_000}
	s := NewSize(stolen, 0.8, Usual{All: 1000, ShrunkAt: stolen.ShrunkAt}, 0)
	if s.SetFloors(Floors{All: 8}); s.Usual() == 0 {
		t.Error("the reload has dropped the usual size")
	}
	if s.SetFloors(Floors{All: 8, ShrunkAt: 6}); s.Usual() != 0 {
		t.Errorf("a cure leaves the usual size %v", s.Usual())
	}
}

func TestOldWordOfALossLeavesANewcomerNew(t *testing.T) {
	for saved, isNew := range map[Usual]bool{{}: true, {All: 100}: true, {Served: firstSize}: true, {All: 100, Served: time.Hour}: true, {Accepted: true}: false} {
		s := NewSize(Floors{All: 8}, 0.8, saved, 0)
		for shrunkAt := range uint32(3) {
			if s.SetFloors(Floors{All: 8, ShrunkAt: shrunkAt}); s.isNew() != isNew {
				t.Errorf("after %+v and word %d it is new: %v", saved, shrunkAt, !isNew)
			}
		}
	}
}

func TestAResetIsKeptAsSuchUntilThereIsAUsualSize(t *testing.T) {
	floors := Floors{All: 8}
	s := NewSize(floors, 0.8, Usual{}, 0)
	s.watch(10*time.Second, 100)
	if s.Reset(); s.Lasting() != (Usual{Served: 10 * time.Second, Accepted: true}) {
		t.Errorf("it keeps %+v", s.Lasting())
	}
	for off, isNew := range map[time.Duration]bool{23 * time.Hour: false, 25 * time.Hour: true} {
		if back := NewSize(floors, 0.8, s.Lasting(), off); back.isNew() != isNew {
			t.Errorf("after a reset and %v off it is new: %v", off, !isNew)
		}
	}
	s.watch(time.Hour, 100)
	restarted, paused, napped := NewSize(floors, 0.8, s.Lasting(), time.Second), s, s
	paused.rest(3 * time.Hour)
	if napped.rest(time.Minute); napped.isNew() {
		t.Error("a short pause has made it new")
	}
	for name, back := range map[string]*Size{"restart": &restarted, "long pause": &paused} {
		if back.watch(10*time.Second, 100); !back.isNew() {
			t.Errorf("after a %s it heeds no warning", name)
		}
		if back.watch(firstSize, 100); back.isNew() {
			t.Errorf("after a %s it stays new", name)
		}
	}
}

// sizeAfter returns what is left of a usual size, which was seen after word 5, once files with these words have come.
func sizeAfter(restarts bool, words ...uint32) float64 {
	s := NewSize(Floors{All: 8, ShrunkAt: 5}, FloorShare, Usual{All: 100, ShrunkAt: 5}, 0)
	for _, word := range words {
		if s.SetFloors(Floors{All: 8, ShrunkAt: word}); restarts {
			s = NewSize(Floors{All: 8, ShrunkAt: word}, FloorShare, s.Lasting(), 0)
		}
	}
	return s.Usual()
}

func TestAWordThatAFileLeavesOutIsNoNewsWhenItComesBack(t *testing.T) {
	for _, words := range [][]uint32{{0, 5}, {3, 5}, {3, 0, 5}, {0, 5, 0, 5}} {
		if left := sizeAfter(false, words...); left != 100 {
			t.Errorf("after %v the usual size is %v", words, left)
		}
	}
	for _, words := range [][]uint32{{0, 4}, {0, 6}, {0, 5, 6}} {
		if left := sizeAfter(false, words...); left != 0 {
			t.Errorf("after %v, which ends with another word, the usual size is %v", words, left)
		}
	}
}

func TestAWordThatComesBackAfterARestartIsNews(t *testing.T) {
	left := sizeAfter(true, 0, 5)
	knownbug.Shows(t, "restored-word-drops-size", left < 100, "a usual size of 100 has become %v", left)
}
