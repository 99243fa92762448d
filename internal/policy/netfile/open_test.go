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
