package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The last release took each of these files, and kept them all.
func TestAnUpgradeDropsKeptFilesAfterAKeyThatCameBack(t *testing.T) {
	kept := [][]byte{
		[]byte(signedBy(t, plain(2, 100, 1, alice, bob), alice)),
		[]byte(signedBy(t, plain(3, 100, 1, alice, bob, carol), alice)),
		[]byte(signedBy(t, plain(4, 100, 1, alice, carol), alice)),
	}
	upgraded := NewChain(parsed(t, plain(1, 100, 1, alice, bob, carol)), false, kept)
	serial := upgraded.Newest().Serial
	theft := upgraded.Take([]byte(signedBy(t, plain(9, 8, 1, mallory), bob)))
	knownbug.Shows(t, "upgrade-drops-signed-files", serial != 4, "it starts at serial %d, and a file of the replaced key gives %v", serial, theft)
}

func TestMendingADroppedKeyLeavesOlderNodesBehind(t *testing.T) {
	mistake := signedBy(t, plain(2, 100, 2, alice, bob), alice, bob)
	early := chainOf(t, plain(1, 100, 2, alice, bob, carol), mistake)
	late := chainOf(t, mistake)
	if err := late.Publish(parsed(t, signedBy(t, plain(3, 100, 2, alice, bob, carol), alice, bob, carol))); err != nil {
		t.Fatal(err)
	}
	catchUp(early, late)
	knownbug.Shows(t, "dropped-key-cannot-return", early.Edition() != late.Edition(), "serials %d and %d", early.Newest().Serial, late.Newest().Serial)
}
