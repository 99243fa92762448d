//go:build !portableudp

package node

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
	"golang.org/x/sys/unix"
)

// Any second socket on the port would let another process bind it too, and would need kernel features that are optional.
func TestAVoterKeepsItsPortToItself(t *testing.T) {
	t.Parallel()
	nodes := startLoopback(t, 10)
	for _, n := range nodes {
		harness.SetReply(t, n, n.Status().Listen.String(), peersample.MaxInterval)
	}
	result, err := nodes[0].Poll(t.Context(), peersample.PollRequest{Request: peersample.Request{Count: 8}, Timeout: peersample.MaxPollTimeout})
	if err != nil {
		t.Fatal(err)
	}
	wantAddresses(t, result.Votes)
	sharing := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) error {
		return conn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}}
	if _, err := sharing.ListenPacket(t.Context(), "udp", nodes[0].Status().Listen.String()); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("binding the port again gave %v", err)
	}
}

// Some nodes close while their first call is opening the polls, and others in mid-poll.
func TestCloseEndsEveryCallOfPolls(t *testing.T) {
	t.Parallel()
	nodes := startLoopback(t, 12)
	ctx, request := t.Context(), peersample.PollRequest{Request: peersample.Request{Count: 8}, Timeout: peersample.MaxPollTimeout}
	var calls sync.WaitGroup
	untilClosed := func(call func() error) {
		calls.Go(func() {
			for !errors.Is(call(), peersample.ErrClosed) && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		})
	}
	use := func(n *peersample.Node) {
		untilClosed(func() error { return n.SetReply(ctx, nil, 0) })
		untilClosed(func() error {
			return peersample.AnswerQueries(ctx, n, func(q peersample.Query) ([]byte, bool) { return q.Data, true })
		})
		untilClosed(func() error {
			_, err := n.Poll(ctx, request)
			return err
		})
		untilClosed(func() (err error) {
			for _, err = range n.Polls(ctx, peersample.PollSchedule{PollRequest: request, Interval: peersample.MinInterval, EachVote: true}) {
				n.Status()
			}
			return err
		})
	}
	busy, fresh := nodes[:9], nodes[9:]
	for _, n := range busy {
		use(n)
	}
	harness.Await(t, time.Minute, "votes come", func() bool { return busy[0].Status().Counters.Polling.Votes > 50 })
	for _, n := range fresh {
		use(n)
		harness.CloseNode(t, n)
	}
	for _, n := range busy {
		harness.CloseNode(t, n)
	}
	calls.Wait()
}
