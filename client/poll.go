package client

import (
	"cmp"
	"context"
	"io"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

var _ peersample.Voter = (*Client)(nil)

// Poll does what [peersample.Node.Poll] does. It fails with ErrExpired if a peer has
// expired by the time that the result arrives.
func (c *Client) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	if err := request.Validate(); err != nil {
		return peersample.PollResult{}, err
	}
	reply, err := call(ctx, c, c.api.Poll, apiconv.EncodePollRequest(request))
	if err != nil {
		return peersample.PollResult{}, err
	}
	result, err := apiconv.DecodePollResult(reply)
	if c.anyExpired(result.Votes...) {
		return peersample.PollResult{}, ErrExpired
	}
	return result, err
}

// Polls does what [peersample.Node.Polls] does. A reader that stalls gets the few
// results that waited in the socket, or the refusal ErrExpired for those whose peers
// have expired. An error ends the sequence, as when ctx ends or the daemon stops.
func (c *Client) Polls(ctx context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		err := c.receivePolls(ctx, schedule, func(event peersample.PollEvent) bool { return yield(event, nil) })
		if err != nil {
			yield(peersample.PollEvent{}, err)
		}
	}
}

// receivePolls returns why the stream has ended, or nil if use wants no more.
func (c *Client) receivePolls(ctx context.Context, schedule peersample.PollSchedule, use func(peersample.PollEvent) bool) error {
	if err := schedule.Validate(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.open, cancel)()
	stream, err := call(ctx, c, c.api.StreamPolls, apiconv.EncodeSchedule(schedule))
	if err != nil {
		return err
	}
	// Close reads the stream to its end, which only cancel brings about.
	defer stream.Close()
	defer cancel()
	for stream.Receive() {
		event, err := apiconv.DecodePollEvent(stream.Msg())
		switch {
		case err != nil:
			return c.explain(err)
		case event.Arrived != nil && c.anyExpired(*event.Arrived):
			continue
		case c.anyExpired(event.Votes...):
			event = peersample.PollEvent{Number: event.Number, Refusal: ErrExpired}
		}
		if !use(event) {
			return nil
		}
	}
	return c.explain(cmp.Or(stream.Err(), io.ErrUnexpectedEOF))
}

func (c *Client) anyExpired(votes ...peersample.Vote) bool {
	wall := c.WallClock()
	return slices.ContainsFunc(votes, func(vote peersample.Vote) bool { return !wall.Before(vote.Peer.ExpiresAt) })
}

// SetReply does what [peersample.Node.SetReply] does, until the daemon restarts.
func (c *Client) SetReply(ctx context.Context, reply []byte, expiry time.Duration) error {
	if err := (peersample.Answer{Reply: reply}).Validate(); err != nil {
		return err
	}
	_, err := call(ctx, c, c.api.SetReply, &pb.SetReplyRequest{Reply: reply, ExpiresIn: durationpb.New(expiry)})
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
	reply, err := call(ctx, c, c.api.TakeQueries, apiconv.EncodeAnswers(answers))
	if err != nil {
		return nil, err
	}
	return apiconv.DecodeQueries(reply)
}
