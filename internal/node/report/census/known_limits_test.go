package census

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestACensusIsTrueFromTheMomentOfALoss(t *testing.T) {
	r := seenBy(1, scattered(0, 44), 0, 36, 2*time.Second)
	knownbug.Shows(t, "counts-lag-a-loss", r.LivePrefixes-r.LiveError > 36, "of 36 it counts %d ± %d", r.LivePrefixes, r.LiveError)
}

func TestCensusesFromOneSideOfASplitSuggestNoFloor(t *testing.T) {
	all := scattered(0, 100)
	got, err := Compare([]Named{seenBy(1, all, 0, 60, Window), seenBy(2, all, 0, 60, Window), seenBy(3, all, 0, 60, Window)})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "cut-passes-for-loss", got.SuggestedMinPrefixes != 0, "they say %s, and suggest %d", got.Verdict, got.SuggestedMinPrefixes)
}
