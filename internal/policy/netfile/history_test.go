package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// histories were each taken whole by releases up to b4fec10. A key comes back in them, and then carol's is replaced.
func histories(t *testing.T) (local string, all map[string][][]byte) {
	dave := keyOf(5)
	removed := signedBy(t, plain(2, 100, 1, alice, carol), alice)
	last := []byte(signedBy(t, plain(4, 100, 1, alice, bob, dave), bob))
	return plain(1, 100, 1, alice, bob, carol), map[string][][]byte{
		"put back":          {[]byte(removed), []byte(signedBy(t, plain(3, 100, 1, alice, bob, carol), alice)), last},
		"undone by a rival": {[]byte(removed), outranking(t, removed, plain(2, 100, 1, alice, bob, carol), alice), last},
	}
}

func TestAnUpgradeKeepsEveryFileThatWasTaken(t *testing.T) {
	local, all := histories(t)
	for name, kept := range all {
		for _, installed := range []string{local, string(kept[1])} {
			chain := NewChain(parsed(t, installed), false, kept)
			if got := chain.Newest().Serial; got != 4 || chain.Take([]byte(signedBy(t, plain(5, 8, 1, carol), carol))) == nil {
				t.Errorf("%s: it starts at serial %d, or obeys the replaced key", name, got)
			}
		}
	}
}

func TestANewcomerFollowsAHistoryInWhichAKeyCameBack(t *testing.T) {
	local, all := histories(t)
	reached := map[string]int64{}
	for name, kept := range all {
		newcomer := chainOf(t, local)
		catchUp(newcomer, NewChain(parsed(t, local), false, kept))
		reached[name] = newcomer.Newest().Serial
	}
	if reached["put back"] != 4 {
		t.Errorf("it gets to serial %d of 4", reached["put back"])
	}
	knownbug.Shows(t, "k29-rival-publishers", reached["undone by a rival"] < 4, "after rival lists it gets to serial %d of 4", reached["undone by a rival"])
}

func TestAKeyThatWasDroppedByMistakeComesBackAtEveryNode(t *testing.T) {
	first, mistake := plain(1, 100, 2, alice, bob, carol), signedBy(t, plain(2, 100, 2, alice, bob), alice, bob)
	cure := signedBy(t, plain(3, 100, 2, alice, bob, carol), alice, bob)
	wantTaken(t, true, first, []string{mistake}, cure)
	wantTaken(t, true, mistake, nil, cure)
}

func TestAnOldDraftUnderALaterSerialBringsNoKeyBack(t *testing.T) {
	chain := chainOf(t, plain(1, 100, 1, alice, bob), signedBy(t, plain(2, 100, 1, alice, carol), alice))
	err := chain.Take([]byte(signedBy(t, plain(3, 100, 1, alice, bob), alice)))
	knownbug.Shows(t, "old-draft-revives-key", err == nil, "a peer's file with the old list gives the error %v", err)
}
