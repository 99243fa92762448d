package peersample

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/poll"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// voters is a network in memory that delays the packets of polls.
type voters struct {
	*memNet
	nodes  []*testNode
	oneWay time.Duration
}

type delayedPort struct {
	*memPort
	oneWay time.Duration
}

func (p delayedPort) WriteBatch(packets []Packet) (int, error) {
	for _, packet := range packets {
		packet.Data = bytes.Clone(packet.Data)
		write := func() { _, _ = p.memPort.WriteBatch([]Packet{packet}) }
		if wire.KindOf(packet.Data).IsPoll() {
			time.AfterFunc(p.oneWay, write)
		} else {
			write()
		}
	}
	return len(packets), nil
}

// wantRoundTrips fails unless a time is that of so many, with a gathering at each end of each.
func (v *voters) wantRoundTrips(took time.Duration, trips int) {
	v.t.Helper()
	if least := time.Duration(2*trips) * v.oneWay; took < least || took > least+time.Duration(2*trips)*poll.GatherTime*9/8 {
		v.t.Errorf("the poll took %v, want %v and its gathering", took, least)
	}
}

// newVoters starts ten nodes, of which each replies with its address for an hour.
func newVoters(m *memNet, oneWay time.Duration) *voters {
	v := &voters{memNet: m, oneWay: oneWay}
	for i := range 10 {
		v.nodes = append(v.nodes, v.startVoter(testAddress(i), member()))
	}
	converge(m.t, v.nodes)
	time.Sleep(5 * time.Second) // a query would wait for its turn behind the last bursts of the join
	replyWithAddresses(m.t, v.nodes)
	return v
}

func (v *voters) startVoter(addr netip.AddrPort, config Config) *testNode {
	n := &testNode{port: v.listen(addr), addr: addr}
	config.Network, config.Transport, config.Logger = "test", delayedPort{n.port, v.oneWay}, slog.New(slog.DiscardHandler)
	config.Clock = func() time.Duration { return time.Since(v.epoch) }
	var err error
	n.Node, err = Start(v.t.Context(), config)
	if err != nil {
		v.t.Fatal(err)
	}
	v.t.Cleanup(func() { closeNode(v.t, n.Node) })
	return n
}

func replyWithAddresses(t testing.TB, nodes []*testNode) {
	for _, n := range nodes {
		setReply(t, n.Node, n.addr.String(), time.Hour)
	}
}

func setReply(t testing.TB, n *Node, reply string, expiry time.Duration) {
	t.Helper()
	if err := n.SetReply(t.Context(), []byte(reply), expiry); err != nil {
		t.Fatal(err)
	}
}

var askTwenty = PollRequest{Request: Request{Count: 20}, Query: []byte("who?")}

func pollOnce(t testing.TB, n *Node) []Vote {
	t.Helper()
	result, err := n.Poll(t.Context(), askTwenty)
	if err != nil || len(result.Votes) != 20 {
		t.Fatalf("%d votes, error %v", len(result.Votes), err)
	}
	return result.Votes
}

func wantAddresses(t testing.TB, votes []Vote) {
	t.Helper()
	for _, vote := range votes {
		if vote.Err != nil || string(vote.Reply) != vote.Peer.Addr.String() {
			t.Fatalf("%v replied %q, error %v", vote.Peer.Addr, vote.Reply, vote.Err)
		}
	}
}

// voteOf polls until the round holds the peer.
func voteOf(t testing.TB, n *Node, peer netip.AddrPort) Vote {
	t.Helper()
	for range 20 {
		for _, vote := range pollOnce(t, n) {
			if vote.Peer.Addr == peer {
				return vote
			}
		}
	}
	t.Fatalf("%v is in no round", peer)
	return Vote{}
}

func TestAPollTakesOneRoundTripAndOneQueryForEachDistinctPeer(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, 100*time.Millisecond)
		began := time.Now()
		result, err := v.nodes[0].Poll(t.Context(), askTwenty)
		if err != nil || len(result.Votes) != 20 {
			t.Fatalf("%d votes, error %v", len(result.Votes), err)
		}
		v.wantRoundTrips(time.Since(began), 1)
		wantAddresses(t, result.Votes)
		var replies uint64
		for _, n := range v.nodes {
			replies += n.Status().Counters.Polling.Replies
		}
		if replies != uint64(result.Distinct) || result.Distinct > 9 {
			t.Errorf("%d replies for %d distinct peers", replies, result.Distinct)
		}
	})
}

func TestANodeRestsAgainOnceItHasStoppedVoting(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.cluster(10)[0]
		stepsIn := func(span time.Duration) uint64 {
			before := n.Status().Counters.Wakeups
			time.Sleep(span)
			return n.Status().Counters.Wakeups - before
		}
		setReply(t, n.Node, "once", 0)
		voting := stepsIn(10 * time.Second)
		time.Sleep(LeaveTime + 2*time.Second)
		if resting := stepsIn(10 * time.Second); voting < 320 || voting > 340 || resting > 15 {
			t.Errorf("%d steps in 10 s while it votes, and %d after", voting, resting)
		}
	})
}

func TestANodeThatUsesNoPollsIsAMissingVoteAndPaysNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes := m.cluster(10)
		bystander := nodes[9]
		if vote := voteOf(t, nodes[0].Node, bystander.addr); !errors.Is(vote.Err, ErrNoReply) {
			t.Errorf("got %q, error %v", vote.Reply, vote.Err)
		}
		if status := bystander.Status(); status.Counters.Polling != (PollCounters{}) || !status.Offered {
			t.Errorf("the bystander has taken part: %+v", status)
		}
	})
}

func TestPollsAreRefusedLikeSamplesAndCheckTheirRequests(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(testAddress(0), member())
		_, refusal := n.Sample(20)
		if _, err := n.Poll(t.Context(), askTwenty); !errors.Is(err, ErrTooFewPeers) || err.Error() != refusal.Error() {
			t.Errorf("Poll gave %v, and Sample %v", err, refusal)
		}
		long := make([]byte, MaxPollBytes+1)
		_, longQuery := n.Poll(t.Context(), PollRequest{Request: Request{Count: 1}, Query: long})
		_, longTimeout := n.Poll(t.Context(), PollRequest{Request: Request{Count: 1}, Timeout: 4 * time.Second})
		_, noCount := n.Poll(t.Context(), PollRequest{})
		_, longAnswer := n.TakeQueries(t.Context(), []Answer{{Reply: long}})
		_, shortInterval := pullPolls(t, n.Polls(t.Context(), PollSchedule{PollRequest: askTwenty, Interval: time.Millisecond}))()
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
			if wantText(t, c.err, c.want); !errors.Is(c.err, ErrInvalidRequest) {
				t.Errorf("%v is no invalid request", c.err)
			}
		}
	})
}

func TestTheLongestQueryAndReplyFitADatagram(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		nodes, longest := m.cluster(10), bytes.Repeat([]byte{7}, MaxPollBytes)
		m.setMeddler(func(_, _ *netip.AddrPort, data []byte) bool { return len(data) <= wire.MaxPacket })
		for _, n := range nodes {
			setReply(t, n.Node, string(longest), 0)
		}
		result, err := nodes[0].Poll(t.Context(), PollRequest{Request: Request{Count: 1}, Query: longest})
		if err != nil || !bytes.Equal(result.Votes[0].Reply, longest) {
			t.Errorf("got %+v, error %v", result, err)
		}
	})
}

func TestANodeWhoseReplyHasExpiredDeclinesAndLeavesTheSamples(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, time.Millisecond)
		quitter, others := v.nodes[9], v.nodes[:9]
		quitter.SetVotes(true)
		setReply(t, quitter.Node, "last word", time.Second)
		time.Sleep(time.Second)
		if vote := voteOf(t, others[0].Node, quitter.addr); !errors.Is(vote.Err, ErrDeclined) {
			t.Errorf("got %q, error %v", vote.Reply, vote.Err)
		}
		time.Sleep(30 * time.Second)
		during(10*time.Second, func() {
			if returns(others, quitter.ID()) {
				t.Fatal("it is still sampled")
			}
		})
		setReply(t, quitter.Node, "back", time.Hour)
		await(t, 2*time.Minute, "it is sampled again", func() bool { return returns(others, quitter.ID()) })

		quitter.SetServing(false, 0)
		setReply(t, quitter.Node, "unwanted", time.Hour)
		if quitter.Status().Offered {
			t.Error("a reply has overridden SetServing")
		}
	})
}

func TestAnApplicationAnswersEachQueryUntilItHangs(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, time.Millisecond)
		caller, answerer := v.nodes[0], v.nodes[9]
		answerer.SetVotes(true)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- AnswerQueries(ctx, answerer, func(q Query) ([]byte, bool) {
				if string(q.Data) == "hang" {
					<-ctx.Done()
				}
				return fmt.Appendf(nil, "%v asked %s", q.From, q.Data), string(q.Data) != "secret"
			})
		}()
		time.Sleep(time.Minute) // its lease must outlast a time without queries
		ask := func(query string) Vote {
			result, _ := caller.Poll(ctx, PollRequest{Request: Request{Count: 20}, Query: []byte(query)})
			return result.Votes[slices.IndexFunc(result.Votes, func(v Vote) bool { return v.Peer.ID == answerer.ID() })]
		}
		wantText(t, string(ask("why?").Reply), caller.addr.String()+" asked why?")
		wantText(t, ask("secret").Err, ErrDeclined.Error())
		wantText(t, ask("hang").Err, ErrNoReply.Error())

		time.Sleep(5 * time.Second)
		wantAddresses(t, []Vote{ask("the standing reply?")})
		setReply(t, answerer.Node, "", time.Nanosecond)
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

func TestARestartOfAPeerCostsOneRoundTripOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, 150*time.Millisecond)
		config := member()
		config.StateDir = t.TempDir()
		peer := v.startVoter(testAddress(10), config)
		replyWithAddresses(t, []*testNode{peer})
		converge(t, append(v.nodes, peer))
		closeNode(t, peer.Node)
		replyWithAddresses(t, []*testNode{v.startVoter(testAddress(10), config)})
		for _, trips := range []int{2, 1} {
			began := time.Now()
			wantAddresses(t, pollOnce(t, v.nodes[0].Node))
			v.wantRoundTrips(time.Since(began), trips)
		}
	})
}

func TestAFloodOfPollsIsShedAndCostsNeitherVotesNorSamples(t *testing.T) {
	for _, burst := range []int{8, 2000} {
		t.Run(fmt.Sprint("bursts of ", burst), func(t *testing.T) { testFloodOfPolls(t, burst) })
	}
}

func testFloodOfPolls(t *testing.T, burst int) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, time.Millisecond)
		victim, flooder, network := v.nodes[0], testAddress(50), wire.NewNetwork("test")
		query := wire.PollPacket{Kind: wire.Query, Target: prefix.From(victim.addr)}
		port, retry := m.listen(flooder), wire.PollPacket{}
		send := func() { _, _ = port.WriteBatch([]Packet{{Remote: victim.addr, Data: network.AppendPoll(nil, &query)}}) }
		send()
		time.Sleep(2 * poll.GatherTime)
		var came [1]Packet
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
				m.mu.Lock()
				victim.port.queue = append(victim.port.queue, slices.Repeat([]Packet{{Remote: flooder, Local: victim.addr, Data: network.AppendPoll(nil, &query)}}, burst)...)
				m.mu.Unlock()
			}
		})
		during(5*time.Second, func() {
			wantAddresses(t, pollOnce(t, v.nodes[1].Node))
			wantAddresses(t, pollOnce(t, victim.Node))
		})
		wantText(t, victim.Status().Polling.Bottleneck, "flood")
		if counters := victim.Status().Counters; counters.Polling.ShedQueries < 30_000 || counters.Shed != 0 {
			t.Errorf("%+v", counters)
		}
	})
}

func TestScheduledPollsOverlapAndComeInOrderWithEachVoteFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, 100*time.Millisecond)
		began, finished, arrived := time.Now(), uint64(0), map[uint64]int{}
		for event, err := range v.nodes[0].Polls(t.Context(), PollSchedule{PollRequest: askTwenty, Interval: 50 * time.Millisecond, EachVote: true}) {
			if err != nil || event.Refusal != nil {
				t.Fatal(err, event.Refusal)
			}
			if event.Arrived != nil {
				wantAddresses(t, []Vote{*event.Arrived})
				arrived[event.Number]++
				continue
			}
			finished++
			wantAddresses(t, event.Votes)
			v.wantRoundTrips(time.Since(began)-time.Duration(finished-1)*50*time.Millisecond, 1)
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
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, 140*time.Millisecond)
		next := pullPolls(t, v.nodes[0].Polls(t.Context(), PollSchedule{PollRequest: askTwenty}))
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
	inBubble(t, func(t *testing.T, m *memNet) {
		n := m.start(testAddress(0), member())
		next := pullPolls(t, n.Polls(t.Context(), PollSchedule{PollRequest: askTwenty}))
		for number := uint64(1); number <= 3; number++ {
			if event, err := next(); err != nil || event.Number != number || !errors.Is(event.Refusal, ErrTooFewPeers) {
				t.Fatal(event, err)
			}
		}
		time.AfterFunc(time.Millisecond, func() { closeNode(t, n.Node) })
		_, waiting := next()
		_, polling := n.Poll(t.Context(), askTwenty)
		_, taking := n.TakeQueries(t.Context(), nil)
		for _, err := range []error{waiting, polling, taking, n.SetReply(t.Context(), nil, 0)} {
			if !errors.Is(err, ErrClosed) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func pullPolls(t testing.TB, events iter.Seq2[PollEvent, error]) func() (PollEvent, error) {
	next, stop := iter.Pull2(events)
	t.Cleanup(stop)
	return func() (PollEvent, error) {
		event, err, _ := next()
		return event, err
	}
}
