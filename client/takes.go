package client

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/host/term"
)

// longestTake is how long the daemon waits for queries.
const longestTake = 2 * time.Second

// SetReply does what [peersample.Node.SetReply] does, until the daemon restarts.
func (c *Client) SetReply(ctx context.Context, reply []byte, expiry time.Duration) error {
	if err := (peersample.Answer{Reply: reply}).Validate(); err != nil {
		return err
	}
	request := &pb.SetReplyRequest{Reply: reply, ExpiresIn: durationpb.New(expiry)}
	_, err := change(ctx, c, c.reply, c.setReply, request, &request.IfRevision)
	return err
}

// ClearReply does what [peersample.Node.ClearReply] does.
func (c *Client) ClearReply(ctx context.Context) error {
	if term.IsKept(ctx) && c.resume(term.Of(ctx)) {
		return nil
	}
	// A daemon of release 0.8 ignores Clear, and sets a reply that expires at once.
	request := &pb.SetReplyRequest{Clear: true, ExpiresIn: durationpb.New(time.Nanosecond)}
	reply, err := change(ctx, c, c.reply, c.setReply, request, &request.IfRevision)
	if err == nil {
		*term.Of(ctx) = term.Term(reply.GetTerm())
	}
	if err == nil && !term.IsKept(ctx) {
		c.forgetInterrupted()
	}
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
	for {
		part := fitting(answers)
		request := apiconv.EncodeAnswers(answers[:part])
		answers = answers[part:]
		request.AnswersOnly, request.Term = len(answers) > 0, uint64(*term.Of(ctx))
		reply, err := callDueIn(ctx, c, longestTake, c.takeQueries, request)
		if err != nil {
			if own := *term.Of(ctx); own != 0 && c.ended(ctx) == nil && !errors.Is(err, peersample.ErrReplyStands) {
				c.interrupt(own)
			}
			return nil, err
		}
		if len(answers) == 0 {
			return apiconv.DecodeQueries(reply)
		}
	}
}

// fitting returns how many of the answers fit in one request.
func fitting(answers []peersample.Answer) int {
	const mostFraming = 24
	room := endpoint.MaxRequestBytes - mostFraming
	for i, answer := range answers {
		if room -= len(answer.Reply) + mostFraming; room < 0 {
			return i
		}
	}
	return len(answers)
}
