package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/fresh"
)

func (s *service) StreamVotes(ctx context.Context, m *pb.StreamVotesRequest, stream *connect.ServerStream[pb.StreamVotesResponse]) error {
	return s.streamVotes(ctx, m, stream.Send)
}

// streamVotes lasts for one poll, so it takes the place of a call of Poll, and not of a stream.
func (s *service) streamVotes(ctx context.Context, m *pb.StreamVotesRequest, send func(*pb.StreamVotesResponse) error) error {
	c := callOf(ctx)
	caller := s.users.of(c.name)
	var unsent error
	err := s.withPollPlace(ctx, caller, m.GetPoll(), func(request peersample.PollRequest) (votes []peersample.Vote, _ error) {
		staleAt := fresh.PollEnd(s.now(), request.Timeout)
		caller.open.Add(1)
		defer caller.open.Add(-1)
		for event, err := range caller.Votes(ctx, request) {
			if err != nil {
				return votes, err
			}
			if event.Arrived != nil {
				votes = append(votes, peersample.Vote{Err: event.Arrived.Err})
			}
			if unsent = s.prepareReply(ctx, event, staleAt, caller); unsent != nil {
				break
			}
			unsent = send(new(apiconv.Encoder).VotesEvent(event))
			if c.sent(); unsent != nil {
				break
			}
		}
		return votes, nil
	})
	if err != nil {
		return err
	}
	return unsent
}
