package client

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/host/clock"
)

var _ peersample.Voter = (*Client)(nil)

// staleAfter is how long after its poll's timeout a result may be handed over, as by a Node.
const staleAfter = time.Second

// staleAt returns the reading of clock.Now after which a poll is too old.
func staleAt(request peersample.PollRequest, started time.Duration) time.Duration {
	return started + cmp.Or(request.Timeout, peersample.DefaultPollTimeout) + staleAfter
}

// Poll does what [peersample.Node.Poll] does. It fails with ErrExpired if the result
// arrives over a second after the timeout or a peer has expired, and with peersample.ErrTooManyPolls
// while 256 calls are under way.
func (c *Client) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	if err := request.Validate(); err != nil {
		return peersample.PollResult{}, err
	}
	c.lostResults.Add(request.Missed)
	// The daemon would refuse it too, but each such call would take one of its connections.
	if c.openPolls.Add(1) > endpoint.MaxOpenPolls {
		c.openPolls.Add(-1)
		return peersample.PollResult{}, cmp.Or(c.sleep(ctx, endpoint.RefusalDelay), peersample.ErrTooManyPolls)
	}
	defer c.openPolls.Add(-1)
	asked := clock.Now()
	request.Missed = c.lostResults.Take()
	reply, err := call(ctx, c, c.poll, apiconv.EncodePollRequest(request))
	if err != nil {
		c.lostResults.Add(lostBy(request.Request, err))
		return peersample.PollResult{}, err
	}
	result, err := apiconv.DecodePollResult(reply)
	if err != nil {
		return peersample.PollResult{}, err
	}
	result.Query = bytes.Clone(request.Query)
	if clock.Now() > staleAt(request, asked) || !c.admit(votersOf(result.Votes, nil), asked) {
		c.lostResults.Add(1)
		return peersample.PollResult{}, ErrExpired
	}
	return result, nil
}

// SetReply does what [peersample.Node.SetReply] does, until the daemon restarts.
func (c *Client) SetReply(ctx context.Context, reply []byte, expiry time.Duration) error {
	if err := (peersample.Answer{Reply: reply}).Validate(); err != nil {
		return err
	}
	request := &pb.SetReplyRequest{Reply: reply, ExpiresIn: durationpb.New(expiry)}
	_, err := change(ctx, c, c.reply, c.setReply, request, &request.IfRevision)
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
