package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/bubble"
)

const (
	tick      = 100 * time.Millisecond
	votesEach = 10
)

var quickPolls = peersample.PollSchedule{
	PollRequest: peersample.PollRequest{Request: peersample.Request{Count: votesEach}, Timeout: tick}, Interval: tick,
}

// eagerDaemon sends at each tick, whether or not anybody reads. Its first call stands still for a while.
type eagerDaemon struct {
	peersamplev1connect.UnimplementedSamplerServiceHandler
	firstPause time.Duration
	calls      atomic.Int32
}

func (d *eagerDaemon) client(t *testing.T) *Client {
	return clientOf(t, d)
}

func (d *eagerDaemon) pause(ctx context.Context) {
	if d.calls.Add(1) == 1 {
		select {
		case <-time.After(d.firstPause):
		case <-ctx.Done():
		}
	}
}

func (d *eagerDaemon) eachTick(ctx context.Context, send func(number uint64, elapsedMs *float64) error) (err error) {
	d.pause(ctx)
	for began, number := time.Now(), uint64(1); err == nil && ctx.Err() == nil; number++ {
		err = send(number, new(float64(time.Since(began).Milliseconds())))
		time.Sleep(time.Until(began.Add(time.Duration(number) * tick)))
	}
	return err
}

// stamped returns a result whose votes say when it was made.
func stamped() *pb.PollResponse {
	result := new(pb.PollResponse)
	for range votesEach {
		result.Votes = append(result.Votes, &pb.Vote{
			Peer:    apiconv.EncodeRound(roundExpiringIn(time.Hour)).GetPeers()[0],
			Outcome: &pb.Vote_Reply{Reply: time.Now().AppendFormat(nil, time.RFC3339Nano)},
		})
	}
	return result
}

func (d *eagerDaemon) Poll(ctx context.Context, _ *pb.PollRequest) (*pb.PollResponse, error) {
	defer d.pause(ctx)
	return stamped(), nil
}

func (d *eagerDaemon) StreamPolls(ctx context.Context, m *pb.StreamPollsRequest, stream *connect.ServerStream[pb.StreamPollsResponse]) error {
	return d.eachTick(ctx, func(number uint64, elapsedMs *float64) (err error) {
		result := stamped()
		for i := 0; m.GetEachVote() && i < votesEach; i++ {
			err = errors.Join(err, stream.Send(&pb.StreamPollsResponse{Number: number, ElapsedMs: elapsedMs, Event: &pb.StreamPollsResponse_Arrived{Arrived: result.GetVotes()[i]}}))
		}
		return errors.Join(err, stream.Send(&pb.StreamPollsResponse{Number: number, ElapsedMs: elapsedMs, Event: &pb.StreamPollsResponse_Result{Result: result}}))
	})
}

// oldRound is valid for a second more than the longest look-ahead.
func oldRound() peersample.Round {
	const left = peersample.MaxAhead + time.Second
	round := roundExpiringIn(left)
	round.Peers[1].Age, round.DueAt = core.Validity-left, time.Now().Add(peersample.MaxAhead)
	return round
}

func (*eagerDaemon) Sample(context.Context, *pb.SampleRequest) (*pb.SampleResponse, error) {
	return apiconv.EncodeRound(oldRound()), nil
}

func (d *eagerDaemon) StreamRounds(ctx context.Context, _ *pb.StreamRoundsRequest, stream *connect.ServerStream[pb.StreamRoundsResponse]) error {
	return d.eachTick(ctx, func(number uint64, elapsedMs *float64) error {
		return stream.Send(new(apiconv.Encoder).Event(Event{Number: number, Elapsed: time.Duration(*elapsedMs) * time.Millisecond, Round: oldRound()}))
	})
}

func TestSlowReaderGetsOnlyWholeAndFreshResults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var cases sync.WaitGroup
		defer cases.Wait()
		for name, c := range map[string]struct {
			busy, query time.Duration
			eachVote    bool
		}{
			"a slow loop":           {busy: 4 * tick},
			"a stalled loop":        {busy: 15 * tick},
			"slow single votes":     {busy: tick / 2, eachVote: true},
			"stalled single votes":  {busy: 15 * tick, eachVote: true},
			"a slow NextQuery":      {query: 3 * tick},
			"a very slow NextQuery": {query: 15 * tick},
		} {
			cases.Go(func() {
				schedule := quickPolls
				if schedule.EachVote = c.eachVote; c.query > 0 {
					schedule.NextQuery = func() []byte { time.Sleep(c.query); return nil }
				}
				began, partial, last, results := time.Now(), map[uint64]bool{}, uint64(0), 0
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				for event, err := range new(eagerDaemon).client(t).Polls(ctx, schedule) {
					if err != nil {
						t.Errorf("%s: %v", name, err)
						return
					}
					if len(event.Votes) > 0 {
						results++
						made, _ := time.Parse(time.RFC3339Nano, string(event.Votes[0].Reply))
						if age := time.Since(made); age > fresh.Grace+3*tick || len(event.Votes) != votesEach {
							t.Errorf("%s: a result of %d votes is %v old", name, len(event.Votes), age)
						}
					}
					if partial[event.Number] = true; event.Arrived == nil {
						if delete(partial, event.Number); event.Number <= last || len(partial) > 0 {
							t.Errorf("%s: outcome %d follows %d, and %v have none", name, event.Number, last, partial)
						}
						if last = event.Number; time.Since(began) > 3*time.Second {
							break
						}
					}
					time.Sleep(c.busy)
				}
				if results < 2 && (!c.eachVote || c.busy < fresh.Grace) {
					t.Errorf("%s: %d results", name, results)
				}
			})
		}
	})
}

func TestLateResultOfPollIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := (&eagerDaemon{firstPause: fresh.Grace + 2*tick}).client(t)
		if result, err := c.Poll(t.Context(), quickPolls.PollRequest); !errors.Is(err, ErrExpired) || result.Votes != nil {
			t.Errorf("got %d votes, and %v", len(result.Votes), err)
		}
	})
}

func TestTheRoundsOfAStreamThatOpensLateDoNotLookOld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, request, last, rounds := &eagerDaemon{firstPause: 1500 * time.Millisecond}, farAhead, uint64(0), 0
		request.Interval = tick
		for event, err := range d.client(t).Stream(t.Context(), request) {
			if err != nil || event.Refusal != nil || event.Expired(event.DueAt) || event.Number <= last || time.Since(event.DrawnAt) > fresh.Grace {
				t.Fatalf("after event %d: %+v, %v", last, event, err)
			}
			if last, rounds = event.Number, rounds+1; rounds == 5 {
				break
			}
		}
	})
}

func TestPollsThatOpenLateStillGiveSingleVotes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// The pause makes single votes look too old, and results not.
		d, schedule, votes := &eagerDaemon{firstPause: tick + fresh.Grace*2/3}, quickPolls, 0
		schedule.EachVote = true
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for event, err := range d.client(t).Polls(ctx, schedule) {
			if err != nil {
				t.Fatalf("after %d single votes: %v", votes, err)
			}
			if event.Arrived != nil {
				votes++
			}
			if votes == 3*votesEach {
				return
			}
		}
	})
}

func TestLateVoteReplacesOnlyAStreamThatMayHaveBegunLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, beganOnTime := range []bool{true, false} {
			s := &pollStream{
				client: newClient(t, "unix:none"), schedule: quickPolls, open: map[uint64]openPoll{},
				yield: func(peersample.PollEvent, error) bool { return true },
			}
			// The first poll is too old for single votes, and not for its result.
			m := pollMessage{origin: origin{earliest: moment{at: clock.Now() - tick - fresh.Grace/2 - time.Millisecond}}}
			if beganOnTime {
				m.origin.date(6 * tick) // a vote of the seventh has just come
			}
			m.Number, m.Arrived, m.began = 1, new(peersample.Vote), m.origin.date(0)
			if kept := s.deliver(m); kept != beganOnTime {
				t.Errorf("began on time: %v; kept: %v", beganOnTime, kept)
			}
		}
	})
}

func TestAHangUpOnANewQueryEndsNoSchedule(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, schedule := new(eagerDaemon).client(t), quickPolls
		var queries, calls atomic.Int32
		schedule.NextQuery = func() []byte { return []byte{byte(queries.Add(1))} }
		c.setQuery = func(context.Context, *pb.SetQueryRequest) (*pb.SetQueryResponse, error) {
			if calls.Add(1)%mostTries != 0 {
				return nil, connect.NewError(connect.CodeUnavailable, errors.New("broken pipe"))
			}
			return new(pb.SetQueryResponse), nil
		}
		for _, err := range c.Polls(t.Context(), schedule) {
			if err != nil {
				t.Fatal(err)
			}
			if calls.Load() >= 2*mostTries {
				return
			}
		}
	})
}

func TestResultsDoNotWaitForANewQueryToArrive(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, schedule, queries, results := new(eagerDaemon).client(t), quickPolls, byte(0), 0
		schedule.NextQuery = func() []byte { queries++; return []byte{queries} }
		c.setQuery = func(ctx context.Context, _ *pb.SetQueryRequest) (*pb.SetQueryResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for event, err := range c.Polls(ctx, schedule) {
			if err != nil {
				t.Fatalf("after %d results: %v", results, err)
			}
			if results += min(len(event.Votes), 1); results == 10 {
				return
			}
		}
	})
}

func TestAQueryIsSentOnceTheLastHasArrived(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, sent := new(eagerDaemon).client(t), 0
		c.setQuery = func(context.Context, *pb.SetQueryRequest) (*pb.SetQueryResponse, error) {
			sent++
			return new(pb.SetQueryResponse), nil
		}
		for try := 1; try <= 64; try++ {
			q := querySetter{client: c, revision: newRevision(), calls: new(sync.WaitGroup), done: make(chan error, 1)}
			q.done <- nil
			err := q.set(t.Context(), []byte("next"))
			if q.calls.Wait(); err != nil || sent != try {
				t.Fatalf("query %d was not sent: %v", try, err)
			}
		}
	})
}

// farPipe takes a tick to open a paced pipe, and then sends a result at each.
func (d *eagerDaemon) farPipe(w http.ResponseWriter, r *http.Request) {
	socket, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer socket.Close()
	time.Sleep(tick)
	_, _ = fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\n%s: 1\r\n\r\n", pipe.PacedHeader)
	_ = d.eachTick(r.Context(), func(number uint64, elapsedMs *float64) error { // until the client hangs up
		frame, _ := pipe.Append(nil, apiconv.Proto{}, &pb.StreamPollsResponse{Number: number, ElapsedMs: elapsedMs, Event: &pb.StreamPollsResponse_Result{Result: stamped()}}, false)
		_, err := socket.Write(frame)
		return err
	})
}

// A reader that waited would never be this quick, so once is enough.
func TestAFarReaderThatKeepsUpDoesNotWaitForItsQuery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newClient(t, "tcp:"+bubble.Serve(t, http.HandlerFunc(new(eagerDaemon).farPipe)))
		c.setQuery = func(ctx context.Context, _ *pb.SetQueryRequest) (*pb.SetQueryResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		for range 30 {
			var changed time.Time
			schedule, query := quickPolls, []byte(nil)
			schedule.NextQuery = func() []byte {
				if query != nil && changed.IsZero() {
					changed = time.Now()
				}
				return query
			}
			for _, err := range c.Polls(t.Context(), schedule) {
				if err != nil {
					t.Fatal(err)
				}
				if query = []byte("next"); !changed.IsZero() {
					break
				}
			}
			if time.Since(changed) < queryWait {
				return
			}
		}
		t.Error("it waited each time")
	})
}

func TestADaemonsWordThatAPollExpiredIsPassedOnHoweverLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var got []peersample.PollEvent
		s := &pollStream{client: new(eagerDaemon).client(t), schedule: quickPolls, yield: func(event peersample.PollEvent, _ error) bool {
			got = append(got, event)
			return true
		}}
		expired := peersample.PollEvent{Number: 2, Refusal: ErrExpired}
		goesOn := s.deliver(pollMessage{PollEvent: expired, began: moment{at: clock.Now() - time.Minute}, turn: new(flow).arrived(2)})
		if !goesOn || len(got) != 1 || !errors.Is(got[0].Refusal, ErrExpired) {
			t.Errorf("the reader got %v", got)
		}
	})
}
