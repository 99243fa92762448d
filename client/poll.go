package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/host/clock"
)

var _ peersample.Voter = (*Client)(nil)

// Poll does what [peersample.Node.Poll] does. It fails with ErrExpired if a peer has
// expired by the time that the result arrives, and with peersample.ErrTooManyPolls
// while 256 calls are under way.
func (c *Client) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	if err := request.Validate(); err != nil {
		return peersample.PollResult{}, err
	}
	// The daemon would refuse it too, but each such call would take one of its connections.
	if c.openPolls.Add(1) > endpoint.MaxOpenPolls {
		c.openPolls.Add(-1)
		return peersample.PollResult{}, cmp.Or(sleep(ctx, endpoint.RefusalDelay), peersample.ErrTooManyPolls)
	}
	defer c.openPolls.Add(-1)
	asked := clock.Now()
	reply, err := call(ctx, c, c.poll, apiconv.EncodePollRequest(request))
	if err != nil {
		return peersample.PollResult{}, err
	}
	result, err := apiconv.DecodePollResult(reply)
	if err != nil {
		return peersample.PollResult{}, err
	}
	result.Query = bytes.Clone(request.Query)
	if !c.admit(votersOf(result.Votes, nil), asked) {
		return peersample.PollResult{}, ErrExpired
	}
	return result, nil
}

// Polls does what [peersample.Node.Polls] does. A reader that stalls gets the few
// results that waited in the socket, or the refusal ErrExpired if their peers have
// expired. An error ends the sequence, as when ctx ends or the daemon stops.
//
// NextQuery is called a moment before each poll starts. If its answer reaches the
// daemon too late, that poll asks the earlier query, as its result then says.
func (c *Client) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		s := &pollStream{client: c, schedule: schedule, yield: yield}
		s.schedule.Interval = cmp.Or(schedule.Interval, peersample.DefaultInterval)
		err := schedule.Validate()
		for err == nil && !s.stopped {
			err = s.run(ctx)
			if err == nil && !s.stopped {
				err = s.skip(ctx)
			}
		}
		if err != nil {
			yield(peersample.PollEvent{}, err)
		}
	}
}

// queryLead is how long before a poll starts its query is sent, at most.
const queryLead = 20 * time.Millisecond

// pollStream runs one schedule, over one of the daemon's streams after another.
type pollStream struct {
	client   *Client
	schedule peersample.PollSchedule
	yield    func(peersample.PollEvent, error) bool
	// stopped says that the reader wants no more.
	stopped bool
	// asked is when the present stream was requested.
	asked time.Duration
	// skipped counts the intervals before it.
	skipped uint64
}

// run returns nil once the reader has stopped or a result has expired. The client can bound a
// result's age only by when it asked for the stream, so a stream that began late needs replacing.
func (s *pollStream) run(ctx context.Context) error {
	c := s.client
	request := apiconv.EncodeSchedule(s.schedule)
	if s.schedule.NextQuery == nil {
		s.asked = clock.Now()
		return c.explain(streamed(ctx, c.streamPolls, c.api.StreamPolls, request, s.deliver))
	}

	request.Name, request.Poll.Query = rand.Text(), s.nextQuery()
	s.asked = clock.Now()
	ctx, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	messages, ended := make(chan *pb.StreamPollsResponse), make(chan error, 1)
	known := request.GetPoll().GetQuery()
	reader.Go(func() {
		ended <- streamed(ctx, c.streamPolls, c.api.StreamPolls, request, func(m *pb.StreamPollsResponse) bool {
			select {
			case messages <- m:
			case <-ctx.Done():
			}
			return true
		})
	})
	for next := time.After(s.untilNextQuery()); ; {
		select {
		case err := <-ended:
			return c.explain(err)
		case m := <-messages:
			if !s.deliver(m) {
				return nil
			}
		case <-next:
			next = time.After(s.untilNextQuery())
			query := s.nextQuery()
			if bytes.Equal(query, known) {
				continue
			}
			// The daemon may not have opened the stream yet. If it has closed it, the reader says why.
			_, err := c.setQuery(ctx, &pb.SetQueryRequest{Name: request.GetName(), Query: query})
			if err == nil {
				known = query
			} else if connect.CodeOf(err) != connect.CodeNotFound {
				return c.explain(err)
			}
		}
	}
}

// skip waits for the next interval, at which a new stream can begin.
func (s *pollStream) skip(ctx context.Context) error {
	interval := s.schedule.Interval
	begun := int64((clock.Now()-s.asked)/interval) + 1
	s.skipped += uint64(begun)
	return sleep(ctx, s.asked+time.Duration(begun)*interval-clock.Now())
}

// nextQuery cuts a query that is far too long to what a request can carry.
func (s *pollStream) nextQuery() []byte {
	query := s.schedule.NextQuery()
	return bytes.Clone(query[:min(len(query), 8*peersample.MaxPollBytes)])
}

func (s *pollStream) untilNextQuery() time.Duration {
	interval := s.schedule.Interval
	lead := min(queryLead, interval/4)
	return interval - (clock.Now()-s.asked+lead)%interval
}

// deliver yields a message, and reports whether its stream should go on.
func (s *pollStream) deliver(m *pb.StreamPollsResponse) bool {
	event, err := apiconv.DecodePollEvent(m)
	if err != nil {
		s.stopped = true
		s.yield(peersample.PollEvent{}, s.client.explain(err))
		return false
	}
	if event.Votes != nil && s.schedule.NextQuery == nil {
		event.Query = s.schedule.Query
	}
	drawn := earliestDraw(peersample.StreamRequest{Interval: s.schedule.Interval}, s.asked, event.Number, clock.Now())
	fresh := s.client.admit(votersOf(event.Votes, event.Arrived), drawn)
	if !fresh {
		event = peersample.PollEvent{Number: event.Number, Refusal: ErrExpired}
	}
	event.Number += s.skipped
	s.stopped = !s.yield(event, nil)
	return fresh && !s.stopped
}

// SetReply does what [peersample.Node.SetReply] does, until the daemon restarts.
func (c *Client) SetReply(ctx context.Context, reply []byte, expiry time.Duration) error {
	if err := (peersample.Answer{Reply: reply}).Validate(); err != nil {
		return err
	}
	_, err := call(ctx, c, c.setReply, &pb.SetReplyRequest{Reply: reply, ExpiresIn: durationpb.New(expiry)})
	return err
}

// TakeQueries does what [peersample.Node.TakeQueries] does. Most applications
// pass the client to [peersample.AnswerQueries] instead.
func (c *Client) TakeQueries(ctx context.Context, answers []peersample.Answer) ([]peersample.Query, error) {
	for _, answer := range answers {
		if err := answer.Validate(); err != nil {
			return nil, err
		}
	}
	reply, err := call(ctx, c, c.takeQueries, apiconv.EncodeAnswers(answers))
	if err != nil {
		return nil, err
	}
	return apiconv.DecodeQueries(reply)
}
