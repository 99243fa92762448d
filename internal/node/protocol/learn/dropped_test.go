package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// servingAmong returns a rig that serves, and remembers these hosts on hearsay.
func servingAmong(t *testing.T, known []prefix.Host) *rig {
	r := newRig(t)
	r.answers = func(prefix.Host) bool { return false }
	r.needs.Met = true
	r.hear(known)
	r.pass(time.Second)
	return r
}

func (r *rig) hear(hosts []prefix.Host) {
	for _, h := range hosts {
		r.memory.Hear(r.x.Rules.Of(h), h)
	}
}

func (r *rig) findSilent(hosts []prefix.Host) {
	for _, h := range hosts {
		r.Silent(h, false)
	}
}

func TestAHaltTakesTheLatestSilencesBackAndForgetsOnlyWithHope(t *testing.T) {
	gone, cut, later := hosts(0, 100, 0), hosts(100, 100, 0), hosts(200, 100, 0)
	r := servingAmong(t, slices.Concat(gone, cut, later))
	r.findSilent(gone)
	r.pass(judgedAfter)
	r.findSilent(cut)
	r.pass(judgedAfter / 2)
	r.needs.Met = false
	r.pass(time.Second)
	if r.findSilent(later); r.known(gone) > 0 || r.known(cut) < len(cut) || r.known(later) < len(later) {
		t.Errorf("in the halt it knows %d of those that had gone, %d of those that stopped it and %d of the rest", r.known(gone), r.known(cut), r.known(later))
	}
	r.needs.Close = true
	r.pass(time.Second)
	if r.findSilent(later); r.known(later) > 0 {
		t.Errorf("with hope it still knows %d silent hosts", r.known(later))
	}
}

func TestLiarsCannotFillAHaltedMemory(t *testing.T) {
	live, ghosts, poison := hosts(0, 100, 0), hosts(firstGhost, 300, 0), hosts(0, 100, 1)
	r := servingAmong(t, live)
	r.needs.Met = false
	r.pass(time.Second)
	r.hear(slices.Concat(ghosts, poison))
	if r.findSilent(slices.Concat(ghosts, poison)); r.known(ghosts)+r.known(poison) > 0 || r.known(live) < len(live) {
		t.Errorf("it knows %d ghosts, %d dead neighbours and %d of the living", r.known(ghosts), r.known(poison), r.known(live))
	}
}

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
