package learn

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestLostHostsOutlastASplit(t *testing.T) {
	r, otherSide := newRig(t), hosts(0, lostRoom, 0)
	r.answers = func(prefix.Host) bool { return false }
	r.pass(time.Second)
	for _, h := range append(otherSide, hosts(firstGhost, 2000, 0)...) {
		r.NoteLost(h)
	}
	r.answers = isLive
	r.pass(5 * time.Second)
	if r.known(otherSide) < 3 || len(r.pulled) == 0 {
		t.Errorf("it has found %d again, and pulled %d", r.known(otherSide), len(r.pulled))
	}
}

func TestLostHostsAreSeldomTriedByANodeThatHasEnough(t *testing.T) {
	r := newRig(t)
	r.settle()
	for _, h := range hosts(firstGhost, lostRoom, 0) {
		r.NoteLost(h)
	}
	r.pass(10 * time.Minute)
	// One host in 20 s, with two tries.
	if len(r.pinged) < 30 || len(r.pinged) > 120 {
		t.Errorf("it sends %d pings", len(r.pinged))
	}
}
