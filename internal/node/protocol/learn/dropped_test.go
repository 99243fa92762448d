package learn

import (
	"slices"
	"testing"
	"time"
)

func TestDroppedPrefixesAreRecalledOnlyWithHopeAndOnlyByTheirAnswers(t *testing.T) {
	r, live, dead := newRig(t), hosts(0, 300, 0), hosts(firstGhost, 300, 0)
	for _, h := range slices.Concat(live, dead) {
		r.noteDropped(h)
	}
	if r.pass(time.Minute); len(r.pinged) > 0 {
		t.Fatalf("it sends %d pings without hope", len(r.pinged))
	}
	r.needs.Close = true
	if r.pass(time.Second); len(r.pinged) > recallsPerSecond {
		t.Errorf("it sends %d pings in a second", len(r.pinged))
	}
	if r.pass(10 * time.Second); r.known(live) < len(live) || r.known(dead) > 0 {
		t.Errorf("it knows %d of the live, and %d of the dead", r.known(live), r.known(dead))
	}
}

func TestLiarsCannotSaveUpPingsForAThirdParty(t *testing.T) {
	r := newRig(t)
	for i := range mostDropped {
		r.noteDropped(host(firstGhost, i%4))
	}
	r.needs.Close = true
	if r.pass(time.Minute); len(r.pinged) != 2 {
		t.Errorf("its prefix gets %d pings, want one and its repeat", len(r.pinged))
	}
}
