package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// inALoss returns a node that has served its usual client for a minute under its floor.
func inALoss(t *testing.T, prefixes int, percent float64, seed uint64) *outage {
	t.Helper()
	o := newOutage(t, prefixes, seed)
	o.settle(Config{})
	o.lose(percent)
	o.during(time.Minute).wantServed(t, 100, 100)
	return o
}

func TestSlowClientThatWaitsCanBeServedUnderTheFloor(t *testing.T) {
	t.Parallel()
	o := newOutage(t, 3000, 1)
	o.prefixes, o.ask = 2250, func() {
		if o.now%time.Second == 0 && o.serving() {
			o.round(&o.victim.client)
		}
	}
	o.join(Config{})
	got := o.during(2 * time.Minute)
	knownbug.Shows(t, "slow-client-unfair", got.all > 0 && got.margin() < luckyMargin, "%.0f samples have a margin of %.1f", got.all, got.margin())
}

func TestBurstsCanBeServedFromTooFewDrawsUnderTheFloor(t *testing.T) {
	t.Parallel()
	o := inALoss(t, 3000, 25, 1)
	first := o.now + Step
	o.ask = func() {
		for i := 0; i < 3000 && (o.now-first)%(45*time.Second) == 0; i++ {
			o.round(&o.victim.client)
		}
	}
	o.during(30 * time.Second)
	got := o.during(5 * time.Minute)
	knownbug.Shows(t, "bursts-pass-for-draws", got.all > 0 && got.margin() < luckyMargin, "%.0f samples have a margin of %.1f", got.all, got.margin())
}

func TestOneUsersMissedRoundsCanStopAnotherUnderTheFloor(t *testing.T) {
	t.Parallel()
	o, other := inALoss(t, 3000, 23, 1), new(Client)
	o.ask = func() {
		_, _ = o.victim.Sample(o.now, Request{Count: 20, Client: other}, nil)
		o.round(&o.victim.client)
	}
	o.during(time.Minute).wantServed(t, 100, 100)
	o.victim.Discount(other, 120*20)
	got := o.during(time.Minute)
	knownbug.Shows(t, "missed-report-stops-others", got.all < got.asked, "the other gets %.0f of %.0f samples", got.all, got.asked)
}

func TestGreedyUsersCanStopAnotherUnderTheFloor(t *testing.T) {
	t.Parallel()
	o, others := inALoss(t, 3000, 23, 1), make([]Client, 2)
	o.ask = func() {
		if i := len(o.steps) % 4; i < len(others) {
			_, _ = o.victim.Sample(o.now, Request{Count: 400, Client: &others[i]}, nil)
		}
		o.round(&o.victim.client)
	}
	got := o.during(3 * time.Minute)
	knownbug.Shows(t, "greedy-user-stops-others", got.all < 0.95*got.asked, "the usual one gets %.0f of %.0f samples", got.all, got.asked)
}

func TestCallersPauseCanStopItsNodeUnderTheFloor(t *testing.T) {
	t.Parallel()
	o, stopped := inALoss(t, 3000, 24, 1), false
	o.ask = func() { stopped = stopped || !o.serving() }
	o.during(40 * time.Second)
	knownbug.Shows(t, "busy-voter-cut-off", stopped, "the node has stopped: %v", stopped)
}

func TestNodeInALossCanTakeOverAMinuteToServeAfterALongFault(t *testing.T) {
	t.Parallel()
	late := false
	for seed := uint64(0); seed < 12 && !late; seed++ {
		o := inALoss(t, 12_000, 24, seed)
		o.passes = func() bool { return false }
		o.during(70 * time.Second)
		o.passes = nil
		o.during(time.Minute)
		late = !o.serving()
	}
	knownbug.Shows(t, "long-fault-slow-rejoin", late, "it still refuses after a minute: %v", late)
}

func TestNodeThatRestartsAmongPressedPeersCanRefuseWhileTheLossLasts(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.floor = 46
	for i := range 61 {
		w.start(public(i), Config{Seeds: []prefix.Host{public(0), public(1)}})
	}
	ask := func() {
		for _, n := range w.nodes {
			if !n.down {
				n.sample()
			}
		}
	}
	w.run(130*time.Second, ask)
	for _, n := range w.nodes[48:] {
		n.down = true
	}
	w.run(40*time.Second, ask)
	old := w.nodes[20]
	old.down, old.cfg.Saved, old.cfg.Downtime = true, old.Snapshot(), time.Second
	n := w.start(old.host, old.cfg)
	if w.run(90*time.Second, ask); !allServe(w.nodes[:20]) {
		t.Fatal("the others do not serve through the loss")
	}
	knownbug.Shows(t, "restarts-halt-for-good", !n.Serving(w.now), "it says %v", n.status().Refusal)
}
