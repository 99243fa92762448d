package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// histories were each taken whole by releases up to b4fec10. A key comes back in them, and then carol's is replaced.
func histories(t *testing.T) (local string, all map[string][][]byte) {
	removed := unsealed(t, plain(2, 100, 1, alice, carol), alice)
	last := []byte(unsealed(t, plain(4, 100, 1, alice, bob, dave), bob))
	return plain(1, 100, 1, alice, bob, carol), map[string][][]byte{
		"put back":          {[]byte(removed), []byte(unsealed(t, plain(3, 100, 1, alice, bob, carol), alice)), last},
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

// Such a change could be an old draft, or have a rival that nothing outranks.
func TestNoNodeTakesANewChangeOfKeysWithoutARotation(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	for _, change := range []string{plain(2, 100, 1, alice, carol), meant(2, 100, 1, alice, carol), plain(2, 100, 2, alice, bob), boardOf(1, alice, bob).text(2, 100)} {
		wantArrival(t, false, first, nil, signedBy(t, change, alice, bob, carol))
	}
}

// Bob's key was replaced by carol's and then by dave's, with both earlier releases. Then an old draft got out.
func TestTheFirstRotationUnitesNodesWhateverUnnumberedFilesTheyKept(t *testing.T) {
	first, second := plain(1, 100, 1, alice, erin, bob), signedBy(t, meant(2, 100, 1, alice, erin, carol), alice)
	third, draft := unsealed(t, plain(4, 100, 1, alice, erin, dave), alice), signedBy(t, plain(1000, 100, 1, alice, erin, bob), alice)
	rotation := boardOf(0, alice, erin, dave).change(t, boardOf(1, alice, erin, dave), 5)
	for _, taken := range [][]string{{first}, {second}, {third}, {draft}, {third, draft}} {
		var kept [][]byte
		for _, text := range taken {
			kept = append(kept, []byte(text))
		}
		node := NewChain(parsed(t, first), false, kept)
		if node.Newest().Text != taken[len(taken)-1] {
			t.Errorf("it starts with\n%s", node.Newest().Text)
		}
		for _, text := range []string{rotation, draft, signedBy(t, meant(1001, 100, 1, bob), alice, erin, bob)} {
			_ = node.Take([]byte(text)) // the outcome counts
		}
		wantSerial(t, restarted(t, first, node), 5)
	}
}

// An earlier release keeps no change that leaves the publishers as they are.
func TestAnUpgradeKeepsTheNewestKeysThoughARotationIsMissing(t *testing.T) {
	second, third := boardOf(2, trio.publishers...), boardOf(3, dave)
	kept := [][]byte{[]byte(second.change(t, third, 3)), []byte(third.file(t, 4, 100))}
	wantSerial(t, NewChain(parsed(t, plain(1, 100, 2, trio.publishers...)), false, kept), 4)
}

// Whoever passes a change to a node of an earlier release can drop the signatures that it does not demand.
func TestAnUpgradeKeepsAChangeThatHasLostSignatures(t *testing.T) {
	stripped := signedBy(t, boardOf(1, dave).proposal(2), alice)
	wantSerial(t, NewChain(parsed(t, plain(1, 100, 1, alice, bob)), false, [][]byte{[]byte(stripped)}), 2)
}

// Keys that stay have signed the stray file, and it has the higher serial.
func TestInstallingAChangeDropsAnOldDraftOrARival(t *testing.T) {
	for installed, stray := range map[string]string{
		signedBy(t, meant(2, 100, 1, alice, carol), alice): signedBy(t, plain(9, 100, 1, alice, bob), alice),
		trio.change(t, boardOf(2, alice, bob, dave), 2):    trio.change(t, boardOf(2, alice, bob, carol), 9),
	} {
		wantArrival(t, false, installed, nil, stray)
		wantSerial(t, NewChain(parsed(t, installed), false, [][]byte{[]byte(stray)}), 2)
	}
	first, change := signedBy(t, plain(1, 100, 1, alice, bob), alice), signedBy(t, plain(2, 100, 1, alice, carol), alice)
	wantSerial(t, NewChain(parsed(t, change), false, [][]byte{[]byte(first), []byte(signedBy(t, plain(9, 100, 1, alice, bob), alice))}), 2)
}

// An earlier release does not look at the number, so one stolen key is enough to put it on the disk.
func TestAnUpgradeBelievesNoRotationThatAThiefMadeUp(t *testing.T) {
	first, stolen := plain(1, 100, 1, alice, bob, carol), signedBy(t, boardOf(wire.MaxRotation, alice, bob, carol).text(2, 100), carol)
	for _, cure := range []string{signedBy(t, meant(3, 100, 1, alice, bob), alice), trio.change(t, boardOf(1, alice, bob), 3)} {
		wantSerial(t, NewChain(parsed(t, first), false, [][]byte{[]byte(stolen), []byte(cure)}), 3)
	}
}

// Release 0.8 passed a draft on as it would publish it, with no key that signs last.
func TestNoNodeTakesADraftOfAnEarlierRelease(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	err := chainOf(t, first.Text).Take(made(t, first.Next, floorOf(160), alice, bob).Signed)
	knownbug.Shows(t, "files-of-old-releases", err == nil, "it says %v", err)
}
