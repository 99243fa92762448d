package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/latest"
	"github.com/tessellate/peersample/internal/node/host/missed"
)

// readerSlack is how long a reader may take nothing from its socket before its polls stop.
// They also stop for one that goes on reading, but is so far behind that results go stale.
const readerSlack = 500 * time.Millisecond

func (s *service) Poll(ctx context.Context, m *pb.PollRequest) (*pb.PollResponse, error) {
	caller := s.users.of(callOf(ctx).name)
	var event peersample.PollEvent
	var unsent error
	// A result keeps its poll's places until it has one as a reply, or any number could wait in memory.
	err := s.withPollPlace(ctx, caller, m, func(request peersample.PollRequest) (_ []peersample.Vote, err error) {
		staleAt := fresh.PollEnd(s.now(), request.Timeout)
		caller.open.Add(1)
		defer caller.open.Add(-1)
		if event.PollResult, err = caller.Poll(ctx, request); err == nil {
			unsent = s.prepareReply(ctx, event, staleAt, caller)
		}
		return event.Votes, err
	})
	if err = cmp.Or(err, unsent); err != nil {
		return nil, err
	}
	return apiconv.EncodePollResult(event.PollResult), nil
}

// withPollPlace runs a poll within the limits on open ones, and gives any error of the node its code.
// It refuses what finds no place soon, since a poll in a long queue would outlast its caller's patience.
func (s *service) withPollPlace(ctx context.Context, caller *caller, m *pb.PollRequest, poll func(peersample.PollRequest) ([]peersample.Vote, error)) error {
	c := callOf(ctx)
	request := apiconv.DecodePollRequest(m)
	if err := request.Validate(); err != nil {
		return failure(ctx, err)
	}
	caller.dropped.Add(request.Missed)
	err := peersample.ErrTooManyPolls
	wait, cancel := context.WithTimeout(ctx, endpoint.RefusalDelay)
	defer cancel()
	if c.placePoll(wait) {
		if s.rooms.polled.take(&c.occupant, request.Count) {
			request.Open = max(request.Open, int(caller.open.Load()))
			request.Missed = caller.dropped.Take()
			var votes []peersample.Vote
			votes, err = poll(request)
			s.rooms.polled.leave(&c.occupant)
			if err == nil || ctx.Err() != nil { // or else the node has refused it
				c.keepAbandoned(request.Count, votes)
			}
		}
		// The call keeps its place, which bounds those that wait.
		if errors.Is(err, peersample.ErrOverloaded) && s.spin.holds(s.now()) {
			<-wait.Done()
		}
		s.rooms.polls.leave(&c.occupant)
	}
	if errors.Is(err, peersample.ErrTooManyPolls) {
		s.refusedPolls.Add(1)
		c.turnAway(wait)
	}
	return failure(ctx, err)
}

// prepareReply is prepareVotes for a poll on demand, which fails where a schedule would go on.
func (s *service) prepareReply(ctx context.Context, event peersample.PollEvent, staleAt time.Duration, to *caller) error {
	err := s.prepareVotes(ctx, &event, staleAt, new(missed.Rounds))
	if err == nil && event.Refusal != nil {
		err = apiconv.EncodeError(event.Refusal)
	}
	if err != nil {
		to.dropped.Add(1)
	}
	return err
}

// placePoll reports whether a poll has got a place before ctx ends. It waits, since a place that
// comes free would otherwise stand empty until its last caller was back.
func (c *call) placePoll(ctx context.Context) bool {
	polls := c.rooms.polls
	// A late poll would probably be given up half way, and its process has others that would not.
	if c.late && polls.heldBy(c.conn.process) > polls.share/2 {
		return false
	}
	return polls.enter(&c.occupant) || polls.await(ctx, &c.occupant, 1)
}

// prepareVotes is the last thing before votes are sent. It makes a refusal of those whose poll is stale, or whose peers have expired.
// A result that will not be sent is added to unsent.
func (s *service) prepareVotes(ctx context.Context, event *peersample.PollEvent, staleAt time.Duration, unsent *missed.Rounds) error {
	// Votes take memory while they wait, so they wait no longer than they are of use.
	placed := callOf(ctx).place(ctx, len(event.Votes), staleAt-s.now())
	expired := !placed || s.now() > staleAt || event.Expired(s.wallClock())
	var err error
	if len(event.Votes) > smallRound && ctx.Err() != nil {
		err = whyEnded(ctx)
	}
	if event.Votes != nil && (expired || err != nil) {
		unsent.Add(1)
	}
	if expired {
		*event = peersample.PollEvent{Number: event.Number, Elapsed: event.Elapsed, Refusal: peersample.ErrExpired}
	}
	return err
}

func (s *service) StreamPolls(ctx context.Context, m *pb.StreamPollsRequest, stream *connect.ServerStream[pb.StreamPollsResponse]) error {
	return s.streamPolls(ctx, m, stream.Send)
}

func (s *service) streamPolls(ctx context.Context, m *pb.StreamPollsRequest, send func(*pb.StreamPollsResponse) error) error {
	c, schedule := callOf(ctx), apiconv.DecodeSchedule(m)
	name, query := m.GetName(), new(streamQuery)
	query.Store(new(schedule.Query))
	if name != "" {
		schedule.Query = nil // one that is too long is refused at each poll, until SetQuery mends it
	}
	if err := c.openStream(schedule); err != nil {
		return err
	}
	defer s.rooms.streams.leave(&c.occupant)
	if name != "" {
		if err := c.givenUp(ctx); err != nil {
			return err
		}
		defer s.queries.join(name, query)()
	}

	schedule.Timeout = cmp.Or(schedule.Timeout, peersample.DefaultPollTimeout)
	schedule.Interval = cmp.Or(schedule.Interval, peersample.DefaultInterval)
	schedule.Reuse = schedule.Count <= smallRound // a large result would stay in memory until the next
	stream := &pollStream{
		service: s, call: c, send: send, schedule: schedule, owed: map[uint64]time.Duration{},
		share: &pollShare{call: c, peers: schedule.Count, timeout: schedule.Timeout},
	}
	stream.schedule.NextQuery = func() []byte {
		stream.share.await(ctx)
		return nil // the node reads the latest after that
	}
	return stream.run(latest.With(ctx, query), s.users.of(c.name))
}
