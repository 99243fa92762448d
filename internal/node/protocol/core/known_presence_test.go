package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The peers neither knock nor say so, and have run for long enough to state a size.
func TestAForwardedNodeThatSprintsAmongPeersOfRelease8IsNotSampled(t *testing.T) {
	t.Parallel()
	w, r := newWorld(t), &router{outside: public(500), forwarded: true}
	nodes := w.found(45)
	w.run(100*time.Second, nil)
	for i := range 20 {
		w.inject(public(100+i), public(0), &wire.Packet{Kind: wire.Push, Flags: wire.Check, Cookie: nodes[0].cookie(public(100 + i))})
	}
	n := w.behind(r, Config{})
	sampled := w.tally(2*time.Minute, nodes)[r.outside]
	if !n.Serving(w.now) {
		t.Error("it does not serve")
	}
	knownbug.Shows(t, "sprint-leaves-no-stranger", sampled == 0, "it is sampled %d times in 2 minutes", sampled)
}
