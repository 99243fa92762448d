package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// follower keeps connections as an application would, by Added and Removed alone.
type follower struct {
	t       *testing.T
	next    func() (peersample.Neighbourhood, error)
	dialled map[peersample.ID]bool
}

func follow(ctx context.Context, t *testing.T, n *harness.Node, count int) *follower {
	return &follower{t, pull(t, n.Neighbours(ctx, peersample.NeighboursRequest{Count: count})), map[peersample.ID]bool{}}
}

func (f *follower) read() peersample.Neighbourhood {
	f.t.Helper()
	hood, err := f.next()
	for _, p := range hood.Removed {
		delete(f.dialled, p.ID)
	}
	for _, p := range hood.Added {
		f.dialled[p.ID] = true
	}
	wrong := func(p peersample.Peer) bool {
		return !f.dialled[p.ID] || hood.Refusal == nil && !p.ExpiresAt.After(time.Now())
	}
	if err != nil || len(f.dialled) != len(hood.Peers) || slices.ContainsFunc(hood.Peers, wrong) {
		f.t.Fatalf("with %d dialled: %+v, error %v", len(f.dialled), hood, err)
	}
	return hood
}

func (f *follower) readUntil(count int) (hood peersample.Neighbourhood) {
	f.t.Helper()
	for hood = f.read(); len(hood.Peers) != count || hood.Refusal != nil; {
		hood = f.read()
	}
	return hood
}

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

func TestReadersShareNeighboursAndASlowOneGetsTheLatest(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(20)
		quick, slow := follow(within(t, 2*time.Minute), t, nodes[1], 6), follow(within(t, 2*time.Minute), t, nodes[1], 3)
		six, three := quick.readUntil(6), slow.read()
		if len(three.Peers) != 3 || len(three.Since(six.Peers).Added) != 0 {
			t.Fatalf("%v are not three of %v", three.Peers, six.Peers)
		}
		gone := three.Peers[0].ID
		harness.CloseNode(t, nodes[slices.IndexFunc(nodes, func(n *harness.Node) bool { return n.ID() == gone })].Node)
		closed := time.Now()
		for quick.dialled[gone] {
			six = quick.read()
		}
		if took := time.Since(closed); took > 30*time.Second {
			t.Errorf("a neighbour that had gone stayed for %v", took)
		}
		if len(six.Peers) < 6 {
			quick.readUntil(6)
		}
		if three = slow.read(); len(three.Peers) != 3 || slow.dialled[gone] {
			t.Errorf("the slow reader got %+v", three)
		}
	})
}

func TestAReaderHearsOfItsNeighboursAgainWellBeforeOneExpires(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		f := follow(within(t, 4*time.Minute), t, m.Cluster(12)[1], 8)
		last := f.readUntil(8)
		for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); {
			next := f.read()
			for _, p := range last.Peers {
				if left := time.Until(p.ExpiresAt); left < 10*time.Second {
					t.Fatalf("a neighbour had only %v left", left)
				}
			}
			last = next
		}
	})
}

func TestAHaltKeepsTheNeighboursAndSaysSo(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(12)[1]
		f := follow(within(t, 4*time.Minute), t, n, peersample.MaxNeighbours)
		f.readUntil(11)
		m.SetMeddler(func(from, to *netip.AddrPort, _ []byte) bool { return *from != n.Addr && *to != n.Addr })
		time.AfterFunc(90*time.Second, func() { m.SetMeddler(nil) })
		cut := time.Now()
		for halted := true; halted; {
			hood := f.read()
			var refusal *peersample.Refusal
			if halted = errors.As(hood.Refusal, &refusal); len(hood.Removed) > 0 || !halted && time.Since(cut) < 90*time.Second {
				t.Fatalf("%v after the cut: %+v", time.Since(cut), hood)
			}
		}
	})
}

func TestNeighboursEndWithAnError(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(1), harness.Member())
		want := func(ctx context.Context, count int, wanted error) {
			t.Helper()
			var last error
			for hood, err := range n.Neighbours(ctx, peersample.NeighboursRequest{Count: count}) {
				if last = err; err == nil && hood.Refusal == nil {
					t.Errorf("a lone node gave %+v", hood)
				}
			}
			if !errors.Is(last, wanted) {
				t.Errorf("%d neighbours ended with %v, not %v", count, last, wanted)
			}
		}
		want(t.Context(), 0, peersample.ErrInvalidRequest)
		want(t.Context(), peersample.MaxNeighbours+1, peersample.ErrInvalidRequest)
		want(within(t, time.Minute), 8, context.DeadlineExceeded)
		time.AfterFunc(time.Minute, func() { harness.CloseNode(t, n.Node) })
		want(t.Context(), 8, peersample.ErrClosed)
		want(t.Context(), 8, peersample.ErrClosed)
	})
}

func TestSlotsFillForACallerThatReadsOnlyTheFirstEvent(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(12)[1]
		glance := func() (filled int) {
			for hood, err := range n.Neighbours(t.Context(), peersample.NeighboursRequest{Count: 8}) {
				harness.WantNoError(t, err)
				return len(hood.Peers)
			}
			return 0
		}
		for i, step := range []struct {
			pause time.Duration
			want  int
		}{{0, 0}, {15 * time.Second, 8}, {55 * time.Second, 8}, {65 * time.Second, 0}, {15 * time.Second, 8}} {
			time.Sleep(step.pause)
			if got := glance(); got != step.want {
				t.Errorf("call %d, %v after the last, got %d neighbours, want %d", i, step.pause, got, step.want)
			}
		}
	})
}
