package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/share"
)

const (
	// peersPerVote is the memory that the longest vote takes in a reply, in units of a peer's.
	peersPerVote = 3
	// readerSlack is how long a reader may leave results in its socket before later ones are dropped.
	readerSlack = 500 * time.Millisecond
)

// Poll counts all its callers as one user of the node, since a voter's calls overlap and so take several connections.
func (s *service) Poll(ctx context.Context, m *pb.PollRequest) (reply *pb.PollResponse, _ error) {
	result, err := s.node.Poll(ctx, apiconv.DecodePollRequest(m))
	if err != nil {
		return nil, failure(ctx, err)
	}
	ended := buildVotes(ctx, result.Votes, func() { reply = apiconv.EncodePollResult(result) })
	if ended != nil {
		return nil, whyEnded(ctx)
	}
	return reply, nil
}

func (s *service) StreamPolls(ctx context.Context, m *pb.StreamPollsRequest, stream *connect.ServerStream[pb.StreamPollsResponse]) error {
	schedule := apiconv.DecodeSchedule(m)
	call := share.CallOf(ctx)
	ctx, done, err := openStream(ctx, schedule)
	if err != nil {
		return err
	}
	defer done()

	for event, err := range s.node.Polls(ctx, schedule) {
		if err != nil {
			return failure(ctx, err)
		}
		if call.Behind(readerSlack) {
			continue
		}
		var reply *pb.StreamPollsResponse
		ended := buildVotes(ctx, event.Votes, func() { reply = apiconv.EncodePollEvent(event) })
		if ended != nil {
			return whyEnded(ctx)
		}
		if err := call.Send(func() error { return stream.Send(reply) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *service) SetReply(ctx context.Context, m *pb.SetReplyRequest) (*pb.SetReplyResponse, error) {
	if err := s.node.SetReply(ctx, m.GetReply(), m.GetExpiresIn().AsDuration()); err != nil {
		return nil, failure(ctx, err)
	}
	return &pb.SetReplyResponse{}, nil
}

func (s *service) TakeQueries(ctx context.Context, m *pb.TakeQueriesRequest) (*pb.TakeQueriesResponse, error) {
	queries, err := s.node.TakeQueries(ctx, apiconv.DecodeAnswers(m))
	if err != nil {
		return nil, failure(ctx, err)
	}
	return apiconv.EncodeQueries(queries), nil
}

// buildVotes is buildRound for a reply that holds votes.
func buildVotes(ctx context.Context, votes []peersample.Vote, build func()) error {
	if len(votes) <= smallRound {
		return buildRound(ctx, len(votes), build)
	}
	return buildRound(ctx, len(votes)*peersPerVote, build)
}
