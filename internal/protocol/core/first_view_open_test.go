package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The floor can spare all six, and the older voters never return them.
func TestANewcomerReturnsPeersThatHaveLongBeenOnStandby(t *testing.T) {
	t.Parallel()
	const nodes, onStandby, newcomers = 65, 6, 8
	w := newWorld(t)
	w.floor = 52
	join := func(i int) { w.start(public(i), Config{Seeds: []prefix.Host{public(0)}}) }
	for i := range nodes {
		join(i)
	}
	idle, voters := w.nodes[:onStandby], w.nodes[onStandby:]
	w.run(30*time.Second, nil)
	vote(voters)
	w.run(time.Minute, nil)
	w.shareOf(idle, voters, 5*time.Second).wantAtMost(t, 0)

	var first share
	for i := range newcomers {
		join(nodes + i)
		newcomer := w.nodes[nodes+i:]
		vote(newcomer)
		for began := w.now; !newcomer[0].Serving(w.now); w.run(250*time.Millisecond, nil) {
			if w.now-began > time.Minute {
				t.Fatal("a newcomer does not serve")
			}
		}
		got := w.shareOf(idle, newcomer, 10*time.Second)
		first = share{first.hostile + got.hostile, first.all + got.all}
	}
	w.run(20*time.Second, nil)
	w.shareOf(idle, w.nodes[nodes:], 5*time.Second).wantAtMost(t, 0)
	knownbug.Shows(t, "k13-first-view-standby", first.hostile > 0, "they have %.1f%% of the newcomers' first 10 s", first.percent())
}
