package census

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestCensusesFromOneSideOfASplitSuggestNoFloor(t *testing.T) {
	all := scattered(0, 100)
	got, err := Compare([]Named{seenBy(1, all, 0, 60, Window), seenBy(2, all, 0, 60, Window), seenBy(3, all, 0, 60, Window)})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "cut-passes-for-loss", got.SuggestedMinPrefixes != 0, "they say %s, and suggest %d", got.Verdict, got.SuggestedMinPrefixes)
}
