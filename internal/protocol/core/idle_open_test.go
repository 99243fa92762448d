package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestIdleNodesBeyondAFifthCostNoVotes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.floor = 24
	for i := range 40 {
		w.start(public(i), Config{Seeds: []prefix.Host{public(0)}})
	}
	idle, voters := w.nodes[:9], w.nodes[9:]
	vote(voters)
	w.run(90*time.Second, nil)
	got := w.shareOf(idle, voters, 30*time.Second)
	knownbug.Shows(t, "idle-daemons", got.percent() > 1, "they get %.1f%% of the voters' samples", got.percent())
}
