package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestRivalChangesOfPublishersStayApart(t *testing.T) {
	local := plain(1, 100, 1, alice)
	east, west := chainOf(t, local, signedBy(t, plain(2, 100, 1, bob), alice)), chainOf(t, local, signedBy(t, plain(2, 100, 1, carol), alice))
	catchUp(east, west)
	catchUp(west, east)
	knownbug.Shows(t, "k29-rival-publishers", east.Edition() != west.Edition(), "editions %v and %v", east.Edition(), west.Edition())
}

func TestAThiefOfAReplacedKeyCapturesANodeThatMissedTheChange(t *testing.T) {
	local := plain(1, 100, 1, alice)
	honest := chainOf(t, local, signedBy(t, plain(2, 100, 1, bob), alice))
	late := chainOf(t, local)
	_ = late.Take([]byte(signedBy(t, plain(3, 8, 1, mallory), alice))) // what counts is the end
	catchUp(late, honest)
	knownbug.Shows(t, "k29-late-node-captured", late.Edition() != honest.Edition(), "it has the floor %d", late.Newest().MinPrefixes)
}

// Publishers replace bob's key by carol's, and later release a file with the old list.
func TestANodeThatNeverSawAChangeTakesAnOldDraft(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	for name, local := range map[string]string{"it missed the change": first, "it started from the change": signedBy(t, plain(2, 100, 1, alice, carol), alice)} {
		err := chainOf(t, local).Take([]byte(signedBy(t, plain(3, 100, 1, alice, bob), alice)))
		knownbug.Shows(t, "unseen-change-old-draft", err == nil, "%s, and takes the draft", name)
	}
}

// File 2 added dave's key and file 3 dropped it, neither with publishers-at.
func TestANodeThatMissedAKeyAltogetherTakesADraftWithIt(t *testing.T) {
	late := chainOf(t, plain(1, 100, 1, alice), signedBy(t, plain(3, 100, 1, alice), alice))
	err := late.Take([]byte(signedBy(t, plain(4, 100, 1, alice, dave), alice)))
	knownbug.Shows(t, "unseen-change-old-draft", err == nil, "it takes the draft")
}

// A peer of the fifth release leaves the same gap, since it keeps no everyday file.
func TestAChangeThatTheFifthReleaseSignedIsMissedAfterASkippedSerial(t *testing.T) {
	chain := chainOf(t, plain(1, 100, 1, alice, bob), signedBy(t, meant(5, 100, 1, alice, carol), alice))
	err := chain.Take([]byte(unsealed(t, plain(6, 100, 1, alice, dave), alice)))
	knownbug.Shows(t, "upgrade-undoes-key-change", err != nil, "%v", err)
}

// The file before such a change is not kept, since it may be a thief's.
func TestAChangeThatTheFifthReleaseSignedIsMissedAfterOneThatAlsoMovedTheFloor(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	ran := chainOf(t, first, signedBy(t, plain(2, 100, 1, alice, bob), alice), signedBy(t, meant(3, 120, 1, alice, carol), alice))
	err := NewChain(parsed(t, first), false, ran.Signed()).Take([]byte(unsealed(t, plain(4, 120, 1, alice, dave), alice)))
	knownbug.Shows(t, "upgrade-undoes-key-change", err != nil, "%v", err)
}
