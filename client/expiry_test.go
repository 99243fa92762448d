package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/bubble"
)

// heldFor is how long a steppingDaemon's first round is on its way.
const heldFor = 50 * time.Millisecond

// steppingDaemon shares a wall clock with its client. The clock is stepped while
// the first round is on its way. Later rounds have an age of zero.
type steppingDaemon struct {
	peersamplev1connect.UnimplementedSamplerServiceHandler
	step, firstAge time.Duration
	// refusal, if set, takes the place of the later rounds.
	refusal error

	shift, rounds atomic.Int64
}

func (d *steppingDaemon) wallClock() time.Time { return time.Now().Add(time.Duration(d.shift.Load())) }

func (d *steppingDaemon) draw(age time.Duration) *pb.SampleResponse {
	round := roundExpiringIn(0)
	for i := range round.Peers {
		round.Peers[i].Age, round.Peers[i].ExpiresAt = age, d.wallClock().Add(core.Validity-age)
	}
	return apiconv.EncodeRound(round)
}

func (d *steppingDaemon) Sample(context.Context, *pb.SampleRequest) (*pb.SampleResponse, error) {
	if d.rounds.Add(1) == 1 {
		round := d.draw(d.firstAge)
		time.Sleep(heldFor)
		d.shift.Store(int64(d.step))
		return round, nil
	}
	if d.refusal != nil {
		return nil, apiconv.EncodeError(d.refusal)
	}
	return d.draw(0), nil
}

func (d *steppingDaemon) StreamRounds(ctx context.Context, _ *pb.StreamRoundsRequest, stream *connect.ServerStream[pb.StreamRoundsResponse]) (err error) {
	for number := uint64(1); number <= 2 && err == nil; number++ {
		m := new(apiconv.Encoder).Event(Event{Number: number, Refusal: cutOff})
		if round, refusal := d.Sample(ctx, nil); refusal == nil {
			m.Result = &pb.StreamRoundsResponse_Round{Round: round}
		}
		err = stream.Send(m)
	}
	<-ctx.Done()
	return err
}

func (d *steppingDaemon) Poll(ctx context.Context, _ *pb.PollRequest) (*pb.PollResponse, error) {
	round, err := d.Sample(ctx, nil)
	return &pb.PollResponse{Votes: []*pb.Vote{{Peer: round.GetPeers()[0]}}}, err
}

func (d *steppingDaemon) StreamPolls(ctx context.Context, _ *pb.StreamPollsRequest, stream *connect.ServerStream[pb.StreamPollsResponse]) error {
	result, _ := d.Poll(ctx, nil)
	err := stream.Send(&pb.StreamPollsResponse{Number: 1, ElapsedMs: new(0.0), Event: &pb.StreamPollsResponse_Result{Result: result}})
	<-ctx.Done()
	return err
}

func (d *steppingDaemon) client(t *testing.T) *Client {
	c := clientOf(t, d)
	c.WallClock = d.wallClock
	return c
}

func firstStreamed(t *testing.T, c *Client) ([]peersample.Peer, error) {
	for event, err := range c.Rounds(t.Context(), peersample.Request{Count: 2}, time.Hour) {
		if err != nil {
			t.Fatal(err)
		}
		return event.Peers, event.Refusal
	}
	return nil, errors.New("the stream was empty")
}

var waysToAsk = map[string]func(*testing.T, *Client) ([]peersample.Peer, error){
	"Sample": func(_ *testing.T, c *Client) ([]peersample.Peer, error) { return c.Sample(2) },
	"Rounds": firstStreamed,
}

func TestRoundThatExpiresWhileTheClockIsSetBackIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, ask := range waysToAsk {
			d := &steppingDaemon{step: -time.Hour, firstAge: core.Validity - heldFor}
			if peers, err := ask(t, d.client(t)); err != nil || len(peers) != 2 || peers[0].Age != 0 {
				t.Errorf("%s: %v, %v", name, peers, err)
			}
			d = &steppingDaemon{step: -time.Hour, firstAge: core.Validity - heldFor, refusal: &peersample.Refusal{Reason: peersample.ErrCutOff}}
			if peers, err := ask(t, d.client(t)); !errors.Is(err, peersample.ErrCutOff) || peers != nil {
				t.Errorf("%s, with a daemon that has been cut off since: %v, %v", name, peers, err)
			}
		}
	})
}

func TestVotesThatExpireWhileTheClockIsSetBackAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var schedule peersample.PollSchedule
		schedule.Count = 1
		d := &steppingDaemon{step: -time.Hour, firstAge: core.Validity - heldFor}
		if result, err := d.client(t).Poll(t.Context(), schedule.PollRequest); !errors.Is(err, ErrExpired) || result.Votes != nil {
			t.Errorf("Poll: %v, %v", result, err)
		}

		d = &steppingDaemon{step: -time.Hour, firstAge: core.Validity - heldFor}
		var events []peersample.PollEvent
		for event, err := range d.client(t).Polls(t.Context(), schedule) {
			events = append(events, event)
			if err != nil || len(events) == 2 {
				break
			}
		}
		if len(events) != 2 || !errors.Is(events[0].Refusal, ErrExpired) || events[0].Votes != nil || len(events[1].Votes) != 1 || events[1].Number < 2 {
			t.Errorf("Polls: %+v", events)
		}
	})
}

func TestClockSetBackDoesNotPostponeAnExpiry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, ask := range waysToAsk {
			d := &steppingDaemon{step: -time.Hour, firstAge: time.Second}
			peers, err := ask(t, d.client(t))
			if err != nil || len(peers) != 2 || peers[0].Age != d.firstAge {
				t.Fatalf("%s: the first round was not kept: %v, %v", name, peers, err)
			}
			if left := peers[1].ExpiresAt.Sub(d.wallClock()); left <= 0 || left > core.Validity-d.firstAge-heldFor {
				t.Errorf("%s: a peer has %v left", name, left)
			}
		}
	})
}

// The machine may have been frozen for that long.
func TestARoundOnItsWayWhileTheClockIsSetForwardIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, ask := range waysToAsk {
			for _, step := range []time.Duration{time.Second, time.Hour} {
				d := &steppingDaemon{step: step, firstAge: time.Second}
				if peers, err := ask(t, d.client(t)); err != nil || len(peers) != 2 || peers[0].Age != 0 || !peers[0].ExpiresAt.After(d.wallClock()) {
					t.Errorf("%s, with a step of %v: %v, %v", name, step, peers, err)
				}
			}
		}
	})
}

func TestDatesAreByTheClientsClockWhateverTheDaemonsSays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, ask := range waysToAsk {
			for _, skew := range []time.Duration{-time.Hour, time.Hour} {
				d := &steppingDaemon{step: skew, firstAge: time.Second}
				d.shift.Store(int64(skew))
				peers, err := ask(t, clientOf(t, d))
				if err != nil || len(peers) != 2 || peers[0].Age != d.firstAge {
					t.Fatalf("%s: the first round was not kept: %v, %v", name, peers, err)
				}
				if left := time.Until(peers[0].ExpiresAt); left <= 0 || left > core.Validity-d.firstAge-heldFor {
					t.Errorf("%s, with a skew of %v: a peer has %v left", name, skew, left)
				}
			}
		}
	})
}

func TestAStreamsOriginFollowsADaemonWhoseClockRunsFastOrSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const hour, drift = time.Hour, 400 * time.Millisecond
		for _, gained := range []time.Duration{drift, -drift} {
			began := clock.Now() - hour
			o := origin{earliest: moment{at: began}, latest: began, heard: clock.Now() - time.Minute}
			before := clock.Now()
			drawn := o.date(hour + gained)
			if after := clock.Now(); drawn.at > after || drawn.at < before-hour/1000 || o.latest+hour+gained < before || o.latest+hour+gained > after {
				t.Errorf("with %v gained: drawn %v ago, from %+v", gained, after-drawn.at, o)
			}
		}
	})
}

func TestNoPeerIsHandedOverAsItExpires(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for name, left := range map[string]time.Duration{"Sample": 2900 * time.Millisecond, "Rounds": 200 * time.Millisecond} {
			d := &steppingDaemon{firstAge: core.Validity - heldFor - left}
			if peers, err := waysToAsk[name](t, d.client(t)); !errors.Is(err, ErrExpired) && (err != nil || peers[0].Age != 0) {
				t.Errorf("%s, with %v left: %v, %v", name, left, peers, err)
			}
		}
	})
}
