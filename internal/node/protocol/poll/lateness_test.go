package poll

import (
	"errors"
	"testing"
	"time"
)

// askTwenty returns a node, and a request for it to 20 others. No packet is carried.
func askTwenty(t *testing.T) (*node, Request) {
	w := newWorld(t)
	n, request := w.start(public(roundSize)), Request{Places: roundSize, Timeout: usualTimeout, Changed: func() {}}
	for i := range roundSize {
		request.Peers = append(request.Peers, n.sampled(w.start(public(i)))...)
	}
	return n, request
}

// The node has never been late before, and is asked for 100 polls a second during one step of 3 s.
func TestAStepThatGoesOnReadingBrakesItsNodesPolls(t *testing.T) {
	const span = 3 * time.Second
	n, request := askTwenty(t)
	began, made := n.world.now, 0
	n.BeginStep(began, began)
	for now := began; now < began+span; now += 10 * time.Millisecond {
		n.Receive(now, public(0), n.host, nil)
		if _, err := n.Start(now, request); err == nil {
			made++
		} else if !errors.Is(err, ErrOverloaded) {
			t.Fatal(err)
		}
	}
	if usual := int(span.Seconds()) * usualRate / roundSize; made < usual || made > 2*usual {
		t.Errorf("it made %d polls, where the usual pace is %d", made, usual)
	}
}

// refusedAfterPause has a node stand still for 3 s, and then read for a time. It is asked for 20 polls a second throughout.
func refusedAfterPause(t *testing.T, reading time.Duration) uint64 {
	const pause, step, gap = 3 * time.Second, 10 * time.Millisecond, 50 * time.Millisecond
	n, request := askTwenty(t)
	due := n.world.now
	woke, called := due+pause, due
	n.BeginStep(woke, due)
	for now := woke; now < woke+2*time.Second; now += step {
		n.Receive(now, public(0), n.host, nil)
		for ; called <= now; called += gap {
			if _, err := n.Start(now, request); err != nil && !errors.Is(err, ErrOverloaded) {
				t.Fatal(err)
			}
		}
		if now >= woke+reading {
			n.Advance(now)
			n.EndStep(now)
			n.BeginStep(now+step, now+step)
		}
	}
	return n.Counters.OverloadedPolls
}

func TestReadingAPausesBacklogCostsNoPoll(t *testing.T) {
	if refused := refusedAfterPause(t, 200*time.Millisecond); refused > 0 {
		t.Errorf("it refused %d polls", refused)
	}
	if refusedAfterPause(t, time.Second) == 0 {
		t.Error("it refused none in a whole second of reading")
	}
}
