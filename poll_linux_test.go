//go:build !portableudp

package peersample

import "testing"

func TestPollsOnRealSocketsDoNotWakeTheSampler(t *testing.T) {
	t.Parallel()
	nodes := startLoopback(t, 10)
	for _, n := range nodes {
		setReply(t, n, n.Status().Listen.String(), MaxInterval)
	}
	const polls = 200
	before := nodes[0].Status().Counters.Wakeups
	for range polls {
		result, err := nodes[0].Poll(t.Context(), PollRequest{Request: Request{Count: 8}, Timeout: MaxPollTimeout})
		if err != nil {
			t.Fatal(err)
		}
		wantAddresses(t, result.Votes)
	}
	// Replies that waited for the sampler's loop would need a step of it for each poll.
	if steps := nodes[0].Status().Counters.Wakeups - before; steps >= polls {
		t.Errorf("%d steps in %d polls", steps, polls)
	}
}
