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
	local, change := signedBy(t, meant(2, 100, 1, alice, carol), alice), unsealed(t, plain(4, 100, 1, alice, bob), alice)
	upgraded, newcomer := NewChain(parsed(t, local), false, [][]byte{[]byte(local), []byte(change)}), chainOf(t, local)
	err := newcomer.Take([]byte(change))
	knownbug.Shows(t, "upgrade-undoes-key-change", err != nil && upgraded.Newest().Serial == 2, "an upgraded node has serial %d, and a newcomer the error %v", upgraded.Newest().Serial, err)
}
