package peersample

import (
	"context"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/poll"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

var fifteenOfTwenty = PollRequest{Request: Request{Count: 20}, Query: []byte("blue"), Quorum: 15}

func TestAQuorumMustBeOverHalfOfTheRoundAndWithinIt(t *testing.T) {
	for quorum, valid := range map[int]bool{-1: false, 0: true, 1: false, 10: false, 11: true, 20: true, 21: false} {
		err := PollSchedule{PollRequest: PollRequest{Request: Request{Count: 20}, Quorum: quorum}}.Validate()
		if valid != (err == nil) || !valid && !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("a quorum of %d: %v", quorum, err)
		}
	}
}

func TestVotesNamesItsPeersAndThenYieldsEachVoteAsItComes(t *testing.T) {
	amongPuppets(t, 100, func(t *testing.T, p *puppets) {
		var events []PollEvent
		began := time.Now()
		for event, err := range p.Votes(t.Context(), fifteenOfTwenty) {
			if events = append(events, event); err != nil {
				t.Fatal(err)
			}
			if vote := event.Arrived; vote != nil {
				late := time.Since(began) - 2*oneWayTo(prefix.From(vote.Peer.Addr))
				if late < 0 || late > 2*poll.UrgentGatherTime || !slices.Contains(events[0].Asked.Peers, vote.Peer) {
					t.Errorf("%+v came %v late", vote, late)
				}
			}
		}
		result := events[len(events)-1].PollResult
		counted := slices.DeleteFunc(slices.Clone(result.Votes), func(v Vote) bool { return errors.Is(v.Err, ErrNotAwaited) })
		if reply, _ := result.Agreed(); string(reply) != "blue" || len(counted) != len(events)-2 || len(counted) == 20 || !reflect.DeepEqual(result.Round(), *events[0].Asked) {
			t.Errorf("%d events ended with %+v", len(events), result)
		}
		if s := p.Status(); s.Counters.Polling.MissingVotes != 0 || s.PollDurations.Sum != time.Since(began) {
			t.Errorf("the status has %+v and %+v", s.Counters.Polling, s.PollDurations)
		}
	})
}

func TestVotesYieldsEveryPlaceOfARoundThatRepeatsPeersAndLacksVotes(t *testing.T) {
	inBubble(t, func(t *testing.T, m *memNet) {
		v := newVoters(m, 50*time.Millisecond)
		setReply(t, v.nodes[1].Node, "", time.Millisecond)
		m.setMeddler(func(from, _ *netip.AddrPort, _ []byte) bool { return *from != v.nodes[2].addr })
		owed := map[netip.AddrPort]int{}
		for event, err := range v.nodes[0].Votes(t.Context(), askTwenty) {
			switch vote := event.Arrived; {
			case err != nil:
				t.Fatal(err)
			case event.Asked != nil:
				for _, peer := range event.Asked.Peers {
					owed[peer.Addr]++
				}
			case vote != nil:
				want := map[netip.AddrPort]error{v.nodes[1].addr: ErrDeclined, v.nodes[2].addr: ErrNoReply}[vote.Peer.Addr]
				if owed[vote.Peer.Addr]--; !errors.Is(vote.Err, want) || want == nil && string(vote.Reply) != vote.Peer.Addr.String() {
					t.Errorf("got %+v", vote)
				}
			}
		}
		for _, n := range v.nodes[1:] {
			if left, asked := owed[n.addr]; !asked || left != 0 {
				t.Errorf("%v: asked %v, and %d votes are left", n.addr, asked, left)
			}
		}
	})
}

func TestVotesYieldsNothingOldToASlowReader(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		for _, read := range []int{1, 2, 21} {
			next := pullPolls(t, p.Votes(t.Context(), askTwenty))
			for range read {
				if _, err := next(); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(DefaultPollTimeout + staleAfter + time.Millisecond)
			if event, err := next(); !errors.Is(err, ErrExpired) || !reflect.DeepEqual(event, PollEvent{}) {
				t.Errorf("after %d events and a stall came %+v, error %v", read, event, err)
			}
		}
	})
}

func TestAScheduleWithAQuorumEndsItsPollsEarlyAndKeepsTheirOrder(t *testing.T) {
	amongPuppets(t, 200, func(t *testing.T, p *puppets) {
		next := pullPolls(t, p.Polls(t.Context(), PollSchedule{PollRequest: fifteenOfTwenty, Interval: 20 * time.Millisecond}))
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
func stopAtVote(votes int, byCancel bool) func(context.Context, *Node) (Round, error) {
	return func(ctx context.Context, n *Node) (round Round, _ error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		left := votes
		for event, err := range n.Votes(ctx, askTwenty) {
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
func atFiftyASecond(p *puppets, polls int, ask func(context.Context, *Node) (Round, error)) []Round {
	const unused = 1000
	rounds := make([]Round, unused+polls)
	var open sync.WaitGroup
	for i := range rounds {
		open.Go(func() {
			var err error
			if rounds[i], err = ask(p.t.Context(), p.Node); err != nil {
				p.t.Errorf("poll %d: %v", i, err)
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	open.Wait()
	return rounds[unused:]
}

func TestEndingEarlyFiftyTimesASecondIsNoMissAndIsNeverRefused(t *testing.T) {
	const peers, polls = 1000, 500
	byPoll := func(request PollRequest) func(context.Context, *Node) (Round, error) {
		return func(ctx context.Context, n *Node) (Round, error) {
			result, err := n.Poll(ctx, request)
			return result.Round(), err
		}
	}
	amongPuppets(t, peers, func(t *testing.T, p *puppets) {
		atFiftyASecond(p, polls, byPoll(askTwenty))
		usual := p.Status().DrawsPerSecond
		for name, way := range map[string]func(context.Context, *Node) (Round, error){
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
