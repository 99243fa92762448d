package server

import (
	"context"
	"errors"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/term"
)

// SetReply chooses how the node answers, and has a revision. TakeQueries has none, and so can't change that choice.
func (s *service) SetReply(ctx context.Context, m *pb.SetReplyRequest) (*pb.SetReplyResponse, error) {
	if m.GetClear() && len(m.GetReply()) > 0 {
		return nil, invalid("give a reply or clear, not both")
	}
	var callersTerm *uint64
	revision, err := s.subjects.reply.change(ctx, m.IfRevision, func() error {
		if m.GetClear() {
			var present term.Term
			err := s.node.ClearReply(term.Remote(term.With(ctx, &present)))
			callersTerm = new(uint64(present))
			return failure(ctx, err)
		}
		return failure(ctx, s.node.SetReply(ctx, m.GetReply(), m.GetExpiresIn().AsDuration()))
	})
	return &pb.SetReplyResponse{Revision: revision, Term: callersTerm}, err
}

func (s *service) TakeQueries(ctx context.Context, m *pb.TakeQueriesRequest) (*pb.TakeQueriesResponse, error) {
	c := callOf(ctx)
	// A call that was given up would take queries that nobody answers.
	if err := c.givenUp(ctx); err != nil {
		return nil, err
	}
	own := term.Term(m.GetTerm())
	if m.GetAnswersOnly() || !s.rooms.takes.enter(&c.occupant) {
		// It wants no queries, or enough callers wait for them already. Its answers go out.
		impatient, cancel := context.WithCancel(ctx)
		cancel()
		if _, err := s.node.TakeQueries(impatient, apiconv.DecodeAnswers(m)); errors.Is(err, peersample.ErrInvalidRequest) {
			return nil, apiconv.EncodeError(err)
		}
		if !m.GetAnswersOnly() {
			c.turnAway(ctx)
		}
		return &pb.TakeQueriesResponse{}, nil
	}
	defer s.rooms.takes.leave(&c.occupant)
	queries, err := s.node.TakeQueries(term.With(ctx, &own), apiconv.DecodeAnswers(m))
	if err != nil {
		return nil, failure(ctx, err)
	}
	return apiconv.EncodeQueries(queries), nil
}
