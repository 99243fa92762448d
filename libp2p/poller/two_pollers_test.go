package poller

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestClosingOnePollerWithdrawsTheNodeOfAnother(t *testing.T) {
	h, node := newHost(t, 1), new(script)
	old, next := newLease(h, node, true, quiet), newLease(h, node, true, quiet)
	must(t, old.tell(true))
	must(t, next.tell(true))
	must(t, old.tell(false))
	for range 3 {
		must(t, next.tell(true))
	}
	knownbug.Shows(t, "old-poller-withdraws", !node.offered.Load(), "the node is not offered, though a poller renews its lease")
}
