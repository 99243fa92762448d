package server

import (
	"context"
	"errors"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/term"
)

// mostTerms is more than a node has in its life. Callers get them counted from a random number, so that none of an earlier run fits.
const mostTerms = 1 << 40

// SetReply chooses how the node answers, and has a revision. TakeQueries has none, and so can't change that choice.
func (s *service) SetReply(ctx context.Context, m *pb.SetReplyRequest) (*pb.SetReplyResponse, error) {
	if m.GetClear() && len(m.GetReply()) > 0 {
		return nil, invalid("give a reply or clear, not both")
	}
	var callersTerm *uint64
	revision, err := s.subjects.reply.change(ctx, m.IfRevision, func() error {
		if m.GetClear() {
			var present term.Term
			err := s.node.ClearReply(term.With(ctx, &present))
			callersTerm = new(s.termsFrom + uint64(present))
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
	var own term.Term
	if m.GetTerm() != 0 {
		if own = term.Term(m.GetTerm() - s.termsFrom); own > mostTerms {
			own = term.First // it is of an earlier run, so any reply of this one is later
		}
	}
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
