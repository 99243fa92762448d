package poller

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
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

func TestTheNewestOpenPollerOfAProtocolAnswers(t *testing.T) {
	for _, closings := range [][]byte{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}} {
		t.Run(fmt.Sprintf("%d", closings), func(t *testing.T) {
			caller, v := newVoter(t, 1), newVoter(t, 2)
			must(t, v.Close())
			var pollers []*Poller
			open := []byte{0, 1, 2}
			for _, i := range open {
				options := v.testOptions()
				options.Answer = func(peer.ID, []byte) []byte { return []byte{i} }
				p, err := newPoller(v.host, v.script, options)
				must(t, err)
				t.Cleanup(func() { must(t, p.Close()) })
				pollers = append(pollers, p)
			}
			for _, closed := range closings {
				must(t, pollers[closed].Close())
				open = slices.DeleteFunc(open, func(i byte) bool { return i == closed })
				vote, want := caller.poll(caller.announce(v.sample()))[0], open[max(len(open)-1, 0):]
				if !slices.Equal(vote.Reply, want) || (vote.Err == nil) != (len(open) > 0) {
					t.Errorf("with pollers %v open the vote is %+v", open, vote)
				}
			}
		})
	}
}

func TestANodeIsOnStandbyWhileAnyOfItsPollersSyncs(t *testing.T) {
	h, node := newHost(t, 1), new(script)
	ready, syncing := newLease(h, node, true, quiet), newLease(h, node, false, quiet)
	for _, open := range []bool{true, false} {
		must(t, syncing.tell(open))
		if must(t, ready.tell(true)); node.standby.Load() != open {
			t.Errorf("the poller that syncs is open: %t, and standby is not", open)
		}
	}
}

func TestAPollerThatClosesLeavesAnotherItsConnections(t *testing.T) {
	first, asked := newVoter(t, 1), newVoter(t, 2)
	next := &voter{t: t}
	var err error
	next.Poller, err = newPoller(first.host, first.script, next.testOptions())
	must(t, err)
	defer next.Close()
	for _, v := range []*voter{first, next} {
		v.expectVotes(v.announce(asked.sample()), asked)
	}
	if must(t, first.Close()); !next.connected(asked) {
		t.Error("the connection has gone with it")
	}
}
