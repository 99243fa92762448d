package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
)

// readerSlack is how long a reader may leave results in its socket before its polls stop.
const readerSlack = 500 * time.Millisecond

// Poll refuses what finds no place soon, since a poll in a long queue would outlast its caller's patience.
func (s *service) Poll(ctx context.Context, m *pb.PollRequest) (*pb.PollResponse, error) {
	c := callOf(ctx)
	var event peersample.PollEvent
	err := peersample.ErrTooManyPolls
	wait, cancel := context.WithTimeout(ctx, endpoint.RefusalDelay)
	defer cancel()
	if c.placePoll(wait) {
		event.PollResult, err = s.users.of(c, "Poll", true).Poll(ctx, apiconv.DecodePollRequest(m))
		s.rooms.polls.leave(&c.guest)
	}
	if errors.Is(err, peersample.ErrTooManyPolls) {
		s.refusedPolls.Add(1)
		c.turnAway(wait)
	}
	if err != nil {
		return nil, failure(ctx, err)
	}
	if err := s.prepareVotes(ctx, &event); err != nil {
		return nil, err
	}
	if event.Refusal != nil {
		return nil, apiconv.EncodeError(event.Refusal)
	}
	return apiconv.EncodePollResult(event.PollResult), nil
}

// placePoll reports whether a poll has got a place before ctx ends. It waits, since a place that
// comes free would otherwise stand empty until its last caller was back.
func (c *call) placePoll(ctx context.Context) bool {
	polls := c.rooms.polls
	// A late poll would probably be given up half way, and its process has others that would not.
	if c.late && polls.heldBy(c.conn.process) > polls.share/2 {
		return false
	}
	return polls.enter(&c.guest) || polls.await(ctx, &c.guest)
}

// prepareVotes is the last thing before votes are sent. It makes a refusal of those that have expired.
func (s *service) prepareVotes(ctx context.Context, event *peersample.PollEvent) error {
	err := callOf(ctx).prepare(ctx, len(event.Votes))
	if event.Expired(s.wallClock()) {
		*event = peersample.PollEvent{Number: event.Number, Refusal: peersample.ErrExpired}
	}
	return err
}

func (s *service) StreamPolls(ctx context.Context, m *pb.StreamPollsRequest, stream *connect.ServerStream[pb.StreamPollsResponse]) error {
	return s.streamPolls(ctx, m, stream.Send)
}

func (s *service) streamPolls(ctx context.Context, m *pb.StreamPollsRequest, send func(*pb.StreamPollsResponse) error) error {
	c, schedule := callOf(ctx), apiconv.DecodeSchedule(m)
	if name := m.GetName(); name != "" {
		query := new(atomic.Pointer[[]byte])
		query.Store(new(schedule.Query))
		schedule.Query, schedule.NextQuery = nil, func() []byte { return *query.Load() }
		s.queries.Store(name, query)
		defer s.queries.CompareAndDelete(name, query)
	}
	if err := c.openStream(schedule); err != nil {
		return err
	}
	defer s.rooms.streams.leave(&c.guest)

	for event, err := range s.users.of(c, "StreamPolls", true).Polls(ctx, schedule) {
		if err != nil {
			return failure(ctx, err)
		}
		// No poll starts while this loop waits, so a stream that nobody reads asks nobody.
		if c.awaitReader(ctx) {
			continue
		}
		if err := s.prepareVotes(ctx, &event); err != nil {
			return err
		}
		if err := sendEvent(c, send, apiconv.EncodePollEvent(event)); err != nil {
			return err
		}
	}
	return nil
}

// awaitReader returns once the reader is not behind, and reports whether it was.
func (c *call) awaitReader(ctx context.Context) (waited bool) {
	for ctx.Err() == nil && c.behind(readerSlack) {
		waited = true
		select {
		case <-time.After(readerSlack / 10):
		case <-ctx.Done():
		}
	}
	c.waiting(time.Time{})
	return waited
}

func (s *service) SetQuery(_ context.Context, m *pb.SetQueryRequest) (*pb.SetQueryResponse, error) {
	query, open := s.queries.Load(m.GetName())
	if !open {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no open stream of polls has the name %q", m.GetName()))
	}
	query.(*atomic.Pointer[[]byte]).Store(new(m.GetQuery()))
	return &pb.SetQueryResponse{}, nil
}

func (s *service) SetReply(ctx context.Context, m *pb.SetReplyRequest) (*pb.SetReplyResponse, error) {
	if err := s.node.SetReply(ctx, m.GetReply(), m.GetExpiresIn().AsDuration()); err != nil {
		return nil, failure(ctx, err)
	}
	return &pb.SetReplyResponse{}, nil
}

func (s *service) TakeQueries(ctx context.Context, m *pb.TakeQueriesRequest) (*pb.TakeQueriesResponse, error) {
	c := callOf(ctx)
	if !s.rooms.takes.enter(&c.guest) {
		// Enough callers wait for queries already. This one's answers go out, and it takes none.
		impatient, cancel := context.WithCancel(ctx)
		cancel()
		if _, err := s.node.TakeQueries(impatient, apiconv.DecodeAnswers(m)); errors.Is(err, peersample.ErrInvalidRequest) {
			return nil, apiconv.EncodeError(err)
		}
		c.turnAway(ctx)
		return &pb.TakeQueriesResponse{}, nil
	}
	defer s.rooms.takes.leave(&c.guest)
	queries, err := s.node.TakeQueries(ctx, apiconv.DecodeAnswers(m))
	if err != nil {
		return nil, failure(ctx, err)
	}
	return apiconv.EncodeQueries(queries), nil
}
