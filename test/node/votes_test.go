package node

import (
	"context"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

var fifteenOfTwenty = peersample.PollRequest{Request: peersample.Request{Count: 20}, Query: []byte("blue"), Quorum: 15}

func TestAQuorumMustBeOverHalfOfTheRoundAndWithinIt(t *testing.T) {
	for quorum, valid := range map[int]bool{-1: false, 0: true, 1: false, 10: false, 11: true, 20: true, 21: false} {
		err := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 20}, Quorum: quorum}}.Validate()
		if valid != (err == nil) || !valid && !errors.Is(err, peersample.ErrInvalidRequest) {
			t.Errorf("a quorum of %d: %v", quorum, err)
		}
	}
}

func TestVotesNamesItsPeersAndThenYieldsEachVoteAsItComes(t *testing.T) {
	harness.AmongPuppets(t, 100, func(t *testing.T, p *harness.Puppets) {
		var events []peersample.PollEvent
		began := time.Now()
		for event, err := range p.Votes(t.Context(), fifteenOfTwenty) {
			if events = append(events, event); err != nil {
				t.Fatal(err)
			}
			if vote := event.Arrived; vote != nil {
				late := time.Since(began) - 2*harness.OneWayTo(prefix.From(vote.Peer.Addr))
				if late < 0 || late > 2*poll.UrgentGatherTime || !slices.Contains(events[0].Asked.Peers, vote.Peer) {
					t.Errorf("%+v came %v late", vote, late)
				}
			}
		}
		result := events[len(events)-1].PollResult
		counted := slices.DeleteFunc(slices.Clone(result.Votes), func(v peersample.Vote) bool { return errors.Is(v.Err, peersample.ErrNotAwaited) })
		if reply, _ := result.Agreed(); string(reply) != "blue" || len(counted) != len(events)-2 || len(counted) == 20 || !reflect.DeepEqual(result.Round(), *events[0].Asked) {
			t.Errorf("%d events ended with %+v", len(events), result)
		}
		if s := p.Status(); s.Counters.Polling.MissingVotes != 0 || s.PollDurations.Sum != time.Since(began) {
			t.Errorf("the status has %+v and %+v", s.Counters.Polling, s.PollDurations)
		}
	})
}

func TestVotesYieldsEveryPlaceOfARoundThatRepeatsPeersAndLacksVotes(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		v := harness.NewVoters(m, 50*time.Millisecond)
		harness.SetReply(t, v.Nodes[1].Node, "", time.Millisecond)
		m.SetMeddler(func(from, _ *netip.AddrPort, _ []byte) bool { return *from != v.Nodes[2].Addr })
		owed := map[netip.AddrPort]int{}
		for event, err := range v.Nodes[0].Votes(t.Context(), harness.AskTwenty) {
			switch vote := event.Arrived; {
			case err != nil:
				t.Fatal(err)
			case event.Asked != nil:
				for _, peer := range event.Asked.Peers {
					owed[peer.Addr]++
				}
			case vote != nil:
				want := map[netip.AddrPort]error{v.Nodes[1].Addr: peersample.ErrDeclined, v.Nodes[2].Addr: peersample.ErrNoReply}[vote.Peer.Addr]
				if owed[vote.Peer.Addr]--; !errors.Is(vote.Err, want) || want == nil && string(vote.Reply) != vote.Peer.Addr.String() {
					t.Errorf("got %+v", vote)
				}
			}
		}
		for _, n := range v.Nodes[1:] {
			if left, asked := owed[n.Addr]; !asked || left != 0 {
				t.Errorf("%v: asked %v, and %d votes are left", n.Addr, asked, left)
			}
		}
	})
}

func TestVotesYieldsNothingOldToASlowReader(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		for _, read := range []int{1, 2, 21} {
			next := harness.PullPolls(t, p.Votes(t.Context(), harness.AskTwenty))
			for range read {
				if _, err := next(); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(peersample.DefaultPollTimeout + fresh.Grace + time.Millisecond)
			if event, err := next(); !errors.Is(err, peersample.ErrExpired) || !reflect.DeepEqual(event, peersample.PollEvent{}) {
				t.Errorf("after %d events and a stall came %+v, error %v", read, event, err)
			}
		}
	})
}

func TestAScheduleWithAQuorumEndsItsPollsEarlyAndKeepsTheirOrder(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: fifteenOfTwenty, Interval: 20 * time.Millisecond}))
		for number := uint64(1); number <= 100; number++ {
			event, err := next()
			if reply, _ := event.Agreed(); err != nil || event.Number != number || string(reply) != "blue" {
				t.Fatalf("poll %d gave %+v, error %v", number, event, err)
			}
		}
		if c := p.Status().Counters.Polling; c.UnawaitedVotes < 200 || c.MissingVotes > 0 {
			t.Errorf("the counters are %+v", c)
		}
	})
}

// stopAtVote returns a way to make a poll without a quorum, which it leaves or cancels after so many votes.
func stopAtVote(votes int, byCancel bool) func(context.Context, *peersample.Node) (peersample.Round, error) {
	return func(ctx context.Context, n *peersample.Node) (round peersample.Round, _ error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		left := votes
		for event, err := range n.Votes(ctx, harness.AskTwenty) {
			if left < 0 != errors.Is(err, context.Canceled) || left >= 0 && err != nil {
				return round, errors.Join(err, errors.New("the poll did not end as it was told"))
			}
			if event.Asked != nil {
				round = *event.Asked
			}
			if left--; left < 0 && !byCancel {
				break
			} else if left < 0 {
				cancel()
			}
		}
		return round, nil
	}
}

// atFiftyASecond returns the rounds of so many polls, which follow 20 s of others.
func atFiftyASecond(p *harness.Puppets, polls int, ask func(context.Context, *peersample.Node) (peersample.Round, error)) []peersample.Round {
	const unused = 1000
	rounds := make([]peersample.Round, unused+polls)
	var open sync.WaitGroup
	for i := range rounds {
		open.Go(func() {
			var err error
			if rounds[i], err = ask(p.T.Context(), p.Node); err != nil {
				p.T.Errorf("poll %d: %v", i, err)
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	open.Wait()
	return rounds[unused:]
}

func TestEndingEarlyFiftyTimesASecondIsNoMissAndIsNeverRefused(t *testing.T) {
	const peers, polls = 1000, 500
	byPoll := func(request peersample.PollRequest) func(context.Context, *peersample.Node) (peersample.Round, error) {
		return func(ctx context.Context, n *peersample.Node) (peersample.Round, error) {
			result, err := n.Poll(ctx, request)
			return result.Round(), err
		}
	}
	harness.AmongPuppets(t, peers, func(t *testing.T, p *harness.Puppets) {
		atFiftyASecond(p, polls, byPoll(harness.AskTwenty))
		usual := p.Status().DrawsPerSecond
		for name, way := range map[string]func(context.Context, *peersample.Node) (peersample.Round, error){
			"a quorum": byPoll(fifteenOfTwenty), "leaving the loop": stopAtVote(15, false), "cancelling": stopAtVote(1, true),
		} {
			tooSoon := 0
			for _, round := range atFiftyASecond(p, polls, way) {
				tooSoon += round.TooSoon
			}
			if draws := p.Status().DrawsPerSecond; draws > usual+1 || tooSoon > 0 {
				t.Errorf("%s: %d draws a second for %d, and %d peers came too soon", name, draws, usual, tooSoon)
			}
		}
		atFiftyASecond(p, 0, stopAtVote(0, false))
		if draws := p.Status().DrawsPerSecond; draws < 2*usual {
			t.Errorf("polls that gave no vote are misses, yet took only %d draws a second", draws)
		}
	})
}
