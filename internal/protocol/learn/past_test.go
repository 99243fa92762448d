package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestSavedHostEntersOnlyByItsOwnAnswer(t *testing.T) {
	live, dead := hosts(0, 100, 0), hosts(firstGhost, 900, 0)
	r := newRig(t, slices.Concat(dead, live)...)
	r.pass(10 * time.Second)
	if r.known(live) == 0 || r.known(dead) > 0 || len(r.pulled) == 0 || len(r.pinged) > 11*savedPings {
		t.Errorf("it knows %d live and %d dead hosts, after %d pings and %d pulls", r.known(live), r.known(dead), len(r.pinged), len(r.pulled))
	}
}

func TestDiskIsTriedUntilTheNodeHasSettled(t *testing.T) {
	live := hosts(0, 4, 0)
	r := newRig(t, append(hosts(firstGhost, 100, 0), live...)...)
	r.needs.Met, r.needs.Serving = true, true
	r.pass(settleTime + time.Second)
	r.pinged = slices.DeleteFunc(r.pinged, func(h prefix.Host) bool { return !isLive(h) })
	r.pass(time.Minute)
	if r.known(live) != len(live) || len(r.pinged) != len(live) {
		t.Errorf("it knows %d hosts, and has pinged %v", r.known(live), r.pinged)
	}
}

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
