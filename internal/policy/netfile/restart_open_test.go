package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The later files are of a publisher with the fifth release, which can't sign publishers-at.
func TestARestartUndoesAChangeThatLacksPublishersAt(t *testing.T) {
	local := signedBy(t, meant(2, 100, 1, alice, carol), alice)
	running := chainOf(t, local, unsealed(t, plain(3, 100, 1, alice, carol), alice), unsealed(t, plain(4, 100, 1, alice, bob), alice))
	restarted := NewChain(parsed(t, local), false, running.Signed())
	catchUp(restarted, running)
	knownbug.Shows(t, "restart-undoes-key-change", restarted.Edition() != running.Edition(), "it has serial %d", restarted.Newest().Serial)
}
