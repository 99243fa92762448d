package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// A publisher with the fifth release can't sign publishers-at, so any of the later files may lack it.
func TestWhatANodeHasTakenOutlastsARestartAndReachesALatePeer(t *testing.T) {
	local := signedBy(t, meant(2, 100, 1, alice, carol), alice)
	const files = 4
	for choices := range 1 << (2 * files) {
		running := chainOf(t, local)
		for i := range files {
			choice, second := choices>>(2*i), carol
			if choice&1 != 0 {
				second = bob
			}
			file := unsealed(t, plain(3+i, 100, 1, alice, second), alice)
			if choice&2 != 0 {
				file = signedBy(t, meant(3+i, 100, 1, alice, second), alice)
			}
			_ = running.Take([]byte(file)) // some are refused
		}
		restarted, late := NewChain(parsed(t, local), false, running.Signed()), chainOf(t, local)
		catchUp(late, running)
		if restarted.Edition() != running.Edition() || late.Edition() != running.Edition() {
			t.Fatalf("choices %08b: serial %d, %d after a restart, and %d at a late peer", choices, running.Newest().Serial, restarted.Newest().Serial, late.Newest().Serial)
		}
	}
}

// The fifth release keeps only the files that change the publishers, and the newest.
func TestAChangeThatTheFifthReleaseSignedFollowsOneWithPublishersAt(t *testing.T) {
	first, said := plain(1, 100, 1, alice, bob), "publishers-at = 2\n"
	second, everyday := signedBy(t, said+plain(2, 100, 1, alice, carol), alice), signedBy(t, said+plain(3, 100, 1, alice, carol), alice)
	stolen := []byte(signedBy(t, said+plain(5, 8, 1, alice, carol), carol))
	for _, list := range [][]key{{alice, dave}, {alice}, {dave}} {
		change := unsealed(t, plain(4, 100, 1, list...), alice)
		kept := [][]byte{[]byte(signedBy(t, first, alice)), []byte(second), []byte(change)}
		// The first file may not have been signed.
		for _, kept := range [][][]byte{kept, kept[1:]} {
			for _, local := range []string{first, second, everyday, meant(2, 100, 1, alice, carol)} {
				upgraded := NewChain(parsed(t, local), false, kept)
				for _, chain := range []*Chain{upgraded, NewChain(parsed(t, local), false, upgraded.Signed())} {
					wantSerial(t, chain, 4)
					wantError(t, chain.Take(stolen), "signed by 0")
				}
			}
			newcomer := chainOf(t, first)
			catchUp(newcomer, NewChain(parsed(t, first), false, kept))
			wantSerial(t, newcomer, 4)
		}
	}
}

func TestAChainKeepsTheFileThatAPeerWithLessHistoryNeeds(t *testing.T) {
	second := signedBy(t, meant(2, 100, 1, alice, carol), alice)
	ahead := chainOf(t, plain(1, 100, 1, alice, bob), second, unsealed(t, plain(3, 100, 1, alice, carol), alice), unsealed(t, plain(4, 100, 1, alice), alice))
	late := chainOf(t, second)
	catchUp(late, ahead)
	wantSerial(t, late, 4)
}

// To this node the change looks just like an old draft of the list that its first file replaced.
func TestANewcomerWithoutHistoryMissesAChangeThatTheFifthReleaseSigned(t *testing.T) {
	newcomer := chainOf(t, signedBy(t, meant(2, 100, 1, alice, carol), alice))
	err := newcomer.Take([]byte(unsealed(t, plain(4, 100, 1, alice, bob), alice)))
	knownbug.Shows(t, "upgrade-undoes-key-change", err != nil, "%v", err)
	if err := newcomer.Take([]byte(signedBy(t, meant(5, 100, 1, alice, bob), alice))); err != nil {
		t.Error(err)
	}
}

// The disk is that of a node on which the fifth release has signed a real change.
func TestAnUpgradedNodeWithoutHistoryKeepsAnOldDraftThatItHadTaken(t *testing.T) {
	change, draft := signedBy(t, meant(2, 100, 1, alice, dave), alice), unsealed(t, plain(3, 100, 1, alice, carol), alice)
	serial := NewChain(parsed(t, change), false, [][]byte{[]byte(change), []byte(draft)}).Newest().Serial
	knownbug.Shows(t, "upgrade-undoes-key-change", serial == 3, "it has serial %d", serial)
}
