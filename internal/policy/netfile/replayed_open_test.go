package netfile

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// A thief of bob's key lowers the floor, and the next file replaces that key.
func TestAThiefsLastFileIsPassedOnAfterItsKeyWasReplaced(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	ahead := chainOf(t, first, signedBy(t, plain(2, 8, 1, alice, bob), bob), signedBy(t, meant(3, 100, 1, alice, carol), alice))
	late := chainOf(t, first)
	if err := late.Take(ahead.Next(late.Edition())); err != nil {
		t.Fatal(err)
	}
	floor := late.Newest().MinPrefixes
	knownbug.Shows(t, "thiefs-file-passed-on", floor != 100, "a late node is given the floor %d", floor)
}
