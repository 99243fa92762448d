package apiconv

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// EncodePollRequest needs a valid request, whose numbers fit the message.
func EncodePollRequest(r peersample.PollRequest) *pb.PollRequest {
	return &pb.PollRequest{
		Count: int32(r.Count), AllowPartial: r.AllowPartial, MinDistinct: int32(r.MinDistinct),
		Pace: capped(r.Pace), Missed: capped(r.Missed), Open: capped(r.Open),
		Query: r.Query, Timeout: durationpb.New(r.Timeout), Quorum: int32(r.Quorum),
	}
}

// DecodePollRequest is the inverse of EncodePollRequest. It does not validate.
func DecodePollRequest(m *pb.PollRequest) peersample.PollRequest {
	return peersample.PollRequest{
		Request: DecodeRequest(m),
		Query:   m.GetQuery(),
		Timeout: m.GetTimeout().AsDuration(),
		Quorum:  int(m.GetQuorum()),
	}
}

// EncodeSchedule needs a valid schedule.
func EncodeSchedule(s peersample.PollSchedule) *pb.StreamPollsRequest {
	return &pb.StreamPollsRequest{Poll: EncodePollRequest(s.PollRequest), Interval: durationpb.New(s.Interval), EachVote: s.EachVote, Behind: durationpb.New(s.Behind)}
}

// DecodeSchedule is the inverse of EncodeSchedule. It does not validate.
func DecodeSchedule(m *pb.StreamPollsRequest) peersample.PollSchedule {
	return peersample.PollSchedule{PollRequest: DecodePollRequest(m.GetPoll()), Interval: m.GetInterval().AsDuration(), EachVote: m.GetEachVote(), Behind: m.GetBehind().AsDuration()}
}

// EncodePollResult returns the message for a poll's result.
func EncodePollResult(result peersample.PollResult) *pb.PollResponse {
	return new(Encoder).pollResult(result)
}

// pollMessages is an Encoder's room for a result.
type pollMessages struct {
	result pb.PollResponse
	votes  []voteMessage
}

type voteMessage struct {
	pb.Vote
	reply pb.Vote_Reply
}

func (e *Encoder) pollResult(result peersample.PollResult) *pb.PollResponse {
	p, places := &e.polls, len(result.Votes)
	m := &p.result
	*m = pb.PollResponse{
		Query: result.Query, Votes: slices.Grow(m.Votes[:0], places)[:places],
		Distinct: int32(result.Distinct), TooSoon: int32(result.TooSoon), Reach: result.Reach, AskedAt: setTime(&e.drawnAt, result.AskedAt),
	}
	if result.Partial {
		m.Partial = new(true)
	}
	if reply, ok := result.Agreed(); ok {
		m.Agreed = append([]byte{}, reply...) // an empty reply is present too
	}
	p.votes = slices.Grow(p.votes[:0], places)[:places]
	for i, peer := range e.allPeers(places, result.Distinct, false, func(i int) *peersample.Peer { return &result.Votes[i].Peer }) {
		vote, to := &result.Votes[i], &p.votes[i]
		to.Peer, to.reply.Reply, to.Outcome, m.Votes[i] = peer, vote.Reply, &to.reply, &to.Vote
		if vote.Err != nil {
			to.Outcome = &pb.Vote_Error{Error: vote.Err.Error()}
		}
	}
	return m
}

func (e *Encoder) vote(vote peersample.Vote) *pb.Vote {
	return e.pollResult(peersample.PollResult{Votes: []peersample.Vote{vote}, Distinct: 1}).Votes[0]
}

// DecodePollResult is the inverse of EncodePollResult, but for the Quorum, which the caller knows.
func DecodePollResult(m *pb.PollResponse) (peersample.PollResult, error) {
	votes := make([]peersample.Vote, len(m.GetVotes()))
	for i, vote := range m.GetVotes() {
		if err := decodeVote(&votes[i], vote); err != nil {
			return peersample.PollResult{}, fmt.Errorf("vote %d of the reply: %w", i+1, err)
		}
	}
	return peersample.PollResult{
		Query: slices.Clip(m.GetQuery()), Votes: votes,
		Distinct: int(m.GetDistinct()), TooSoon: int(m.GetTooSoon()), Reach: m.GetReach(), Partial: m.GetPartial(), AskedAt: decodeTime(m.GetAskedAt()),
	}, nil
}

func decodeVote(vote *peersample.Vote, m *pb.Vote) error {
	if reply, ok := m.GetOutcome().(*pb.Vote_Reply); ok {
		// Replies are parts of one buffer, and an append to one must not overwrite the next.
		vote.Reply = slices.Clip(reply.Reply)
	} else {
		vote.Err = namedError(m.GetError(), peersample.ErrNoReply, peersample.ErrDeclined, peersample.ErrBadReply, peersample.ErrNotAwaited)
	}
	return decodePeer(&vote.Peer, m.GetPeer())
}

// namedError returns the known error that has this text. One that only a newer daemon knows keeps its text.
func namedError(text string, known ...error) error {
	for _, err := range known {
		if named := wrapping(text, err); named != nil {
			return named
		}
	}
	return errors.New(text)
}

// PollEvent returns the message for an event of a node's schedule. It is good only until the next call.
func (e *Encoder) PollEvent(event peersample.PollEvent) *pb.StreamPollsResponse {
	m := &pb.StreamPollsResponse{Number: event.Number, ElapsedMs: e.elapsed(event.Elapsed)}
	refusal, refused := errors.AsType[*peersample.Refusal](event.Refusal)
	switch {
	case refused:
		m.Event = &pb.StreamPollsResponse_Refusal{Refusal: EncodeRefusal(refusal)}
	case event.Refusal != nil:
		m.Event = &pb.StreamPollsResponse_Refusal{Refusal: &pb.Refusal{Message: event.Refusal.Error()}}
	case event.Arrived != nil:
		m.Event = &pb.StreamPollsResponse_Arrived{Arrived: e.vote(*event.Arrived)}
	default:
		m.Event = &pb.StreamPollsResponse_Result{Result: e.pollResult(event.PollResult)}
	}
	return m
}

// DecodePollEvent is the inverse of Encoder.PollEvent. An event without votes is a refusal.
func DecodePollEvent(m *pb.StreamPollsResponse) (event peersample.PollEvent, err error) {
	event.Number, event.Elapsed = m.GetNumber(), decodeElapsed(m.GetElapsedMs())
	switch {
	case m.GetResult() != nil:
		event.PollResult, err = DecodePollResult(m.GetResult())
	case m.GetArrived() != nil:
		event.Arrived = new(peersample.Vote)
		err = decodeVote(event.Arrived, m.GetArrived())
	case m.GetRefusal().GetReason() == pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED:
		event.Refusal = namedError(m.GetRefusal().GetMessage(), peersample.ErrTooManyPolls, peersample.ErrOverloaded, peersample.ErrExpired, peersample.ErrInvalidRequest)
	default:
		event.Refusal = DecodeRefusal(m.GetRefusal())
	}
	return event, err
}

// VotesEvent returns the message for an event of a node's Votes. It is good only until the next call.
func (e *Encoder) VotesEvent(event peersample.PollEvent) *pb.StreamVotesResponse {
	switch {
	case event.Asked != nil:
		return &pb.StreamVotesResponse{Event: &pb.StreamVotesResponse_Asked{Asked: e.Round(*event.Asked)}}
	case event.Arrived != nil:
		return &pb.StreamVotesResponse{Event: &pb.StreamVotesResponse_Arrived{Arrived: e.vote(*event.Arrived)}}
	}
	return &pb.StreamVotesResponse{Event: &pb.StreamVotesResponse_Result{Result: e.pollResult(event.PollResult)}}
}

// DecodeVotesEvent is the inverse of Encoder.VotesEvent.
func DecodeVotesEvent(m *pb.StreamVotesResponse) (event peersample.PollEvent, err error) {
	switch {
	case m.GetAsked() != nil:
		event.Asked = new(peersample.Round)
		*event.Asked, err = DecodeRound(m.GetAsked())
	case m.GetArrived() != nil:
		event.Arrived = new(peersample.Vote)
		err = decodeVote(event.Arrived, m.GetArrived())
	default:
		event.PollResult, err = DecodePollResult(m.GetResult())
	}
	return event, err
}

// EncodeAnswers returns the request that sends these answers.
func EncodeAnswers(answers []peersample.Answer) *pb.TakeQueriesRequest {
	m := &pb.TakeQueriesRequest{Answers: make([]*pb.Answer, len(answers))}
	for i, answer := range answers {
		m.Answers[i] = &pb.Answer{Id: answer.ID, Reply: answer.Reply, Decline: answer.Decline}
	}
	return m
}

// DecodeAnswers is the inverse of EncodeAnswers.
func DecodeAnswers(m *pb.TakeQueriesRequest) []peersample.Answer {
	answers := make([]peersample.Answer, len(m.GetAnswers()))
	for i, answer := range m.GetAnswers() {
		answers[i] = peersample.Answer{ID: answer.GetId(), Reply: answer.GetReply(), Decline: answer.GetDecline()}
	}
	return answers
}

// EncodeQueries returns the message that hands over these queries.
func EncodeQueries(queries []peersample.Query) *pb.TakeQueriesResponse {
	m := &pb.TakeQueriesResponse{Queries: make([]*pb.Query, len(queries))}
	for i, query := range queries {
		m.Queries[i] = &pb.Query{Id: query.ID, Address: query.From.String(), Query: query.Data}
	}
	return m
}

// DecodeQueries is the inverse of EncodeQueries.
func DecodeQueries(m *pb.TakeQueriesResponse) ([]peersample.Query, error) {
	queries := make([]peersample.Query, len(m.GetQueries()))
	for i, query := range m.GetQueries() {
		from, err := netip.ParseAddrPort(query.GetAddress())
		if err != nil {
			return nil, fmt.Errorf("query %d of the reply: %w", i+1, err)
		}
		queries[i] = peersample.Query{ID: query.GetId(), From: from, Data: slices.Clip(query.GetQuery())}
	}
	return queries, nil
}
