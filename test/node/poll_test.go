package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

func wantAddresses(t testing.TB, votes []peersample.Vote) {
	t.Helper()
	for _, vote := range votes {
		if vote.Err != nil || string(vote.Reply) != vote.Peer.Addr.String() {
			t.Fatalf("%v replied %q, error %v", vote.Peer.Addr, vote.Reply, vote.Err)
		}
	}
}

func TestAPollTakesOneRoundTripAndOneQueryForEachDistinctPeer(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, 100*time.Millisecond)
		began := time.Now()
		result, err := v.Nodes[0].Poll(t.Context(), harness.AskTwenty)
		if err != nil || len(result.Votes) != 20 {
			t.Fatalf("%d votes, error %v", len(result.Votes), err)
		}
		v.WantRoundTrips(time.Since(began), 1)
		wantAddresses(t, result.Votes)
		var replies uint64
		for _, n := range v.Nodes {
			replies += n.Status().Counters.Polling.Replies
		}
		if replies != uint64(result.Distinct) || result.Distinct > 9 {
			t.Errorf("%d replies for %d distinct peers", replies, result.Distinct)
		}
	})
}

func TestANodeRestsAgainOnceItHasStoppedVoting(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(10)[0]
		stepsIn := func(span time.Duration) uint64 {
			before := n.Status().Counters.Wakeups
			time.Sleep(span)
			return n.Status().Counters.Wakeups - before
		}
		harness.SetReply(t, n.Node, "once", 0)
		voting := stepsIn(10 * time.Second)
		time.Sleep(peersample.LeaveTime + 2*time.Second)
		if resting := stepsIn(10 * time.Second); voting < 320 || voting > 340 || resting > 15 {
			t.Errorf("%d steps in 10 s while it votes, and %d after", voting, resting)
		}
	})
}

func TestANodeThatUsesNoPollsIsAMissingVoteAndPaysNothing(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes := m.Cluster(10)
		bystander := nodes[9]
		if vote := harness.VoteOf(t, nodes[0].Node, bystander.Addr); !errors.Is(vote.Err, peersample.ErrNoReply) {
			t.Errorf("got %q, error %v", vote.Reply, vote.Err)
		}
		if status := bystander.Status(); status.Counters.Polling != (peersample.PollCounters{}) || !status.Offered {
			t.Errorf("the bystander has taken part: %+v", status)
		}
	})
}

func TestPollsAreRefusedLikeSamplesAndCheckTheirRequests(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(0), harness.Member())
		_, refusal := n.Sample(20)
		if _, err := n.Poll(t.Context(), harness.AskTwenty); !errors.Is(err, peersample.ErrTooFewPeers) || err.Error() != refusal.Error() {
			t.Errorf("Poll gave %v, and Sample %v", err, refusal)
		}
		long := make([]byte, peersample.MaxPollBytes+1)
		_, longQuery := n.Poll(t.Context(), peersample.PollRequest{Request: peersample.Request{Count: 1}, Query: long})
		_, longTimeout := n.Poll(t.Context(), peersample.PollRequest{Request: peersample.Request{Count: 1}, Timeout: 4 * time.Second})
		_, noCount := n.Poll(t.Context(), peersample.PollRequest{})
		_, longAnswer := n.TakeQueries(t.Context(), []peersample.Answer{{Reply: long}})
		_, shortInterval := harness.PullPolls(t, n.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: time.Millisecond}))()
		for _, c := range []struct {
			err  error
			want string
		}{
			{longQuery, "query has 1025 bytes, and the limit is 1024"},
			{longTimeout, "timeout is 4s"},
			{noCount, "count is 0"},
			{longAnswer, "reply has 1025 bytes"},
			{shortInterval, "interval is 1ms"},
			{n.SetReply(t.Context(), long, 0), "reply has 1025 bytes"},
			{n.SetReply(t.Context(), nil, -time.Second), "must not be negative"},
		} {
			if harness.WantText(t, c.err, c.want); !errors.Is(c.err, peersample.ErrInvalidRequest) {
				t.Errorf("%v is no invalid request", c.err)
			}
		}
	})
}

func TestTheLongestQueryAndReplyFitADatagram(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		nodes, longest := m.Cluster(10), bytes.Repeat([]byte{7}, peersample.MaxPollBytes)
		m.SetMeddler(func(_, _ *netip.AddrPort, data []byte) bool { return len(data) <= wire.MaxPacket })
		for _, n := range nodes {
			harness.SetReply(t, n.Node, string(longest), 0)
		}
		result, err := nodes[0].Poll(t.Context(), peersample.PollRequest{Request: peersample.Request{Count: 1}, Query: longest})
		if err != nil || !bytes.Equal(result.Votes[0].Reply, longest) {
			t.Errorf("got %+v, error %v", result, err)
		}
	})
}

func TestANodeWhoseReplyHasExpiredDeclinesAndLeavesTheSamples(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, time.Millisecond)
		quitter, others := v.Nodes[9], v.Nodes[:9]
		quitter.SetVotes(true)
		harness.SetReply(t, quitter.Node, "last word", time.Second)
		time.Sleep(time.Second)
		if vote := harness.VoteOf(t, others[0].Node, quitter.Addr); !errors.Is(vote.Err, peersample.ErrDeclined) {
			t.Errorf("got %q, error %v", vote.Reply, vote.Err)
		}
		time.Sleep(30 * time.Second)
		harness.During(10*time.Second, func() {
			if harness.Returns(others, quitter.ID()) {
				t.Fatal("it is still sampled")
			}
		})
		harness.SetReply(t, quitter.Node, "back", time.Hour)
		harness.Await(t, 2*time.Minute, "it is sampled again", func() bool { return harness.Returns(others, quitter.ID()) })

		quitter.SetServing(false, 0)
		harness.SetReply(t, quitter.Node, "unwanted", time.Hour)
		if quitter.Status().Offered {
			t.Error("a reply has overridden SetServing")
		}
	})
}

func TestAnApplicationAnswersEachQueryUntilItHangs(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, time.Millisecond)
		caller, answerer := v.Nodes[0], v.Nodes[9]
		answerer.SetVotes(true)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- peersample.AnswerQueries(ctx, answerer, func(q peersample.Query) ([]byte, bool) {
				if string(q.Data) == "hang" {
					<-ctx.Done()
				}
				return fmt.Appendf(nil, "%v asked %s", q.From, q.Data), string(q.Data) != "secret"
			})
		}()
		time.Sleep(time.Minute) // its lease must outlast a time without queries
		ask := func(query string) peersample.Vote {
			result, _ := caller.Poll(ctx, peersample.PollRequest{Request: peersample.Request{Count: 20}, Query: []byte(query)})
			return result.Votes[slices.IndexFunc(result.Votes, func(v peersample.Vote) bool { return v.Peer.ID == answerer.ID() })]
		}
		harness.WantText(t, string(ask("why?").Reply), caller.Addr.String()+" asked why?")
		harness.WantText(t, ask("secret").Err, peersample.ErrDeclined.Error())
		harness.WantText(t, ask("hang").Err, peersample.ErrNoReply.Error())

		time.Sleep(5 * time.Second)
		harness.WantText(t, ask("the reply from before?").Err, peersample.ErrDeclined.Error())
		time.Sleep(time.Second)
		if !answerer.Status().Polling.Standby {
			t.Error("a node whose application hangs is not on standby")
		}
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
}

func TestARestartOfAPeerCostsNoRoundTrip(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, 150*time.Millisecond)
		config := harness.Member()
		config.StateDir = t.TempDir()
		peer := v.Start(harness.Address(10), config)
		harness.ReplyWithAddresses(t, []*harness.Node{peer})
		harness.Converge(t, append(v.Nodes, peer))
		harness.CloseNode(t, peer.Node)
		harness.ReplyWithAddresses(t, []*harness.Node{v.Start(harness.Address(10), config)})
		for range 2 {
			began := time.Now()
			wantAddresses(t, harness.PollOnce(t, v.Nodes[0].Node))
			v.WantRoundTrips(time.Since(began), 1)
		}
	})
}

func TestAFloodOfPollsIsShedAndCostsNeitherVotesNorSamples(t *testing.T) {
	for _, burst := range []int{8, 2000} {
		t.Run(fmt.Sprint("bursts of ", burst), func(t *testing.T) { testFloodOfPolls(t, burst) })
	}
}

func testFloodOfPolls(t *testing.T, burst int) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, time.Millisecond)
		victim, flooder, network := v.Nodes[0], harness.Address(50), wire.NewNetwork("test")
		query := wire.PollPacket{Kind: wire.TicketQuery}
		port, retry := m.Listen(flooder), wire.PollPacket{}
		send := func() {
			_, _ = port.WriteBatch([]peersample.Packet{{Remote: victim.Addr, Data: network.AppendPoll(nil, &query)}})
		}
		send()
		time.Sleep(2 * poll.GatherTime)
		var came [1]peersample.Packet
		_, _ = port.ReadBatch(came[:])
		if err := network.ParsePoll(came[0].Data, &retry); err != nil {
			t.Fatal(err)
		}
		query.Cookie = retry.Cookie

		// The flood has 8,000 queries a second.
		ctx, stop := context.WithCancel(t.Context())
		var flooding sync.WaitGroup
		defer flooding.Wait()
		defer stop()
		flooding.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(burst) * time.Second / 8000) {
				// The socket holds the whole burst, as one with the buffer that the daemon asks for does.
				m.Mu.Lock()
				victim.Port.Queue = append(victim.Port.Queue, slices.Repeat([]peersample.Packet{{Remote: flooder, Local: victim.Addr, Data: network.AppendPoll(nil, &query)}}, burst)...)
				m.Mu.Unlock()
			}
		})
		harness.During(5*time.Second, func() {
			wantAddresses(t, harness.PollOnce(t, v.Nodes[1].Node))
			wantAddresses(t, harness.PollOnce(t, victim.Node))
		})
		harness.WantText(t, victim.Status().Polling.Bottleneck, "flood")
		if counters := victim.Status().Counters; counters.Polling.ShedQueries < 30_000 || counters.Shed != 0 {
			t.Errorf("%+v", counters)
		}
	})
}

func TestScheduledPollsOverlapAndComeInOrderWithEachVoteFirst(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, 100*time.Millisecond)
		began, finished, arrived := time.Now(), uint64(0), map[uint64]int{}
		for event, err := range v.Nodes[0].Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty, Interval: 50 * time.Millisecond, EachVote: true}) {
			if err != nil || event.Refusal != nil {
				t.Fatal(err, event.Refusal)
			}
			if event.Arrived != nil {
				wantAddresses(t, []peersample.Vote{*event.Arrived})
				arrived[event.Number]++
				continue
			}
			finished++
			wantAddresses(t, event.Votes)
			v.WantRoundTrips(time.Since(began)-time.Duration(finished-1)*50*time.Millisecond, 1)
			if event.Number != finished || arrived[finished] != 20 || len(event.Votes) != 20 {
				t.Fatalf("result %d is number %d, at %v, after %d single votes", finished, event.Number, time.Since(began), arrived[finished])
			}
			if finished == 10 {
				break
			}
		}
	})
}

func TestAScheduleGivesAStalledReaderNoOldVotes(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, 140*time.Millisecond)
		next := harness.PullPolls(t, v.Nodes[0].Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty}))
		if event, err := next(); err != nil || event.Number != 1 {
			t.Fatal(event, err)
		}
		time.Sleep(time.Minute) // the second poll is under way
		if event, err := next(); err != nil || event.Number != 242 {
			t.Fatalf("number %d, error %v", event.Number, err)
		}
	})
}

func TestAScheduleCarriesRefusalsAndEndsWithItsNode(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Start(harness.Address(0), harness.Member())
		next := harness.PullPolls(t, n.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty}))
		for number := uint64(1); number <= 3; number++ {
			if event, err := next(); err != nil || event.Number != number || !errors.Is(event.Refusal, peersample.ErrTooFewPeers) {
				t.Fatal(event, err)
			}
		}
		time.AfterFunc(time.Millisecond, func() { harness.CloseNode(t, n.Node) })
		_, waiting := next()
		_, polling := n.Poll(t.Context(), harness.AskTwenty)
		_, taking := n.TakeQueries(t.Context(), nil)
		for _, err := range []error{waiting, polling, taking, n.SetReply(t.Context(), nil, 0)} {
			if !errors.Is(err, peersample.ErrClosed) {
				t.Errorf("got %v", err)
			}
		}
	})
}
