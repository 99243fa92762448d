package poller

import (
	"context"
	"testing"
	"time"
)

func TestOnlyTheLastPollerOfANodeWithdrawsIt(t *testing.T) {
	h, node, other := newHost(t, 1), new(script), new(script)
	var leases []*lease
	for _, s := range []sampler{other, node, node, node} {
		l := newLease(h, s, true, quiet)
		must(t, l.tell(true))
		leases = append(leases, l)
	}
	for open := 3; open > 0; open-- {
		must(t, leases[open].tell(false))
		if node.offered.Load() != (open > 1) || !other.offered.Load() {
			t.Errorf("with %d pollers left the node is offered: %t, and the host's other node: %t", open-1, node.offered.Load(), other.offered.Load())
		}
	}
}

func TestClosingOnePollerUndoesNoLeave(t *testing.T) {
	h, node := newHost(t, 1), new(script)
	old, next := newLease(h, node, true, quiet), newLease(h, node, true, quiet)
	must(t, old.tell(true))
	must(t, next.tell(true))
	must(t, node.SetServing(t.Context(), false, 0))
	must(t, old.tell(false))
	if must(t, next.tell(true)); node.offered.Load() {
		t.Error("the node is offered again")
	}
}

// slowToWithdraw lets something happen while a withdrawal is on its way.
type slowToWithdraw struct {
	*script
	meanwhile func()
}

func (s slowToWithdraw) SetServing(ctx context.Context, serving bool, expiry time.Duration) error {
	if !serving {
		s.meanwhile()
	}
	return s.script.SetServing(ctx, serving, expiry)
}

func TestAPollerThatAttachesWhileTheLastClosesKeepsTheNode(t *testing.T) {
	h, node := newHost(t, 1), new(script)
	next := newLease(h, node, true, quiet)
	old := newLease(h, slowToWithdraw{node, func() { must(t, next.tell(true)) }}, true, quiet)
	must(t, old.tell(true))
	if must(t, old.tell(false)); !node.offered.Load() {
		t.Error("the node is not offered")
	}
}

func TestAPollerThatIsClosedAtOnceWithdrawsOnlyANodeThatNoOtherHolds(t *testing.T) {
	for _, held := range []bool{true, false} {
		h, node := newHost(t, 1), new(script)
		must(t, node.SetServing(t.Context(), true, 0))
		if held {
			must(t, newLease(h, node, true, quiet).tell(true))
		}
		closed, cancel := context.WithCancel(t.Context())
		cancel()
		if newLease(h, node, true, quiet).hold(closed); node.offered.Load() != held {
			t.Errorf("held by another: %t, and offered: %t", held, node.offered.Load())
		}
	}
}
