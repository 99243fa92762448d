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
)

var _ peersample.Voter = (*Client)(nil)

// Poll does what [peersample.Node.Poll] does. It fails with ErrExpired if the result
// arrives over a second after the timeout or a peer has expired, and with peersample.ErrTooManyPolls
// while 256 calls are under way.
func (c *Client) Poll(ctx context.Context, request peersample.PollRequest) (peersample.PollResult, error) {
	p, err := c.openPoll(ctx, request)
	if err != nil {
		return peersample.PollResult{}, err
	}
	defer c.openPolls.Add(-1)
	var event peersample.PollEvent
	reply, err := call(ctx, c, c.poll, apiconv.EncodePollRequest(p.request))
	if err != nil {
		c.lostResults.Add(lostBy(p.request.Request, err))
		return peersample.PollResult{}, err
	}
	if event.PollResult, err = apiconv.DecodePollResult(reply); err != nil {
		return peersample.PollResult{}, err
	}
	if err := p.admit(&event); err != nil {
		c.lostResults.Add(1)
		return peersample.PollResult{}, err
	}
	return event.PollResult, nil
}

// askedPoll is a poll on demand.
type askedPoll struct {
	client  *Client
	request peersample.PollRequest
	began   pollStart
}

// openPoll adds one to openPolls, which the caller must take off again.
func (c *Client) openPoll(ctx context.Context, request peersample.PollRequest) (*askedPoll, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	c.lostResults.Add(request.Missed)
	// The daemon would refuse it too, but each such call would take one of its connections.
	if c.openPolls.Add(1) > endpoint.MaxOpenPolls {
		c.openPolls.Add(-1)
		return nil, cmp.Or(c.sleep(ctx, endpoint.RefusalDelay), peersample.ErrTooManyPolls)
	}
	request.Query, request.Missed = bytes.Clone(request.Query), c.lostResults.Take()
	return &askedPoll{c, request, pollStart{moment: c.now()}}, nil
}

// admit returns ErrExpired for an event that is too old. It gives a result what the request knows.
func (p *askedPoll) admit(event *peersample.PollEvent) error {
	if !p.client.admitVotes(event, &p.began, p.request.Timeout) {
		return ErrExpired
	}
	if event.Votes != nil {
		event.Query, event.Quorum = p.request.Query, p.request.Quorum
	}
	return nil
}

// SetReply does what [peersample.Node.SetReply] does, until the daemon restarts.
func (c *Client) SetReply(ctx context.Context, reply []byte, expiry time.Duration) error {
	if err := (peersample.Answer{Reply: reply}).Validate(); err != nil {
		return err
	}
	request := &pb.SetReplyRequest{Reply: reply, ExpiresIn: durationpb.New(expiry), EndsTakes: c.takes.over()}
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
	id, end := c.takes.begin(ctx)
	defer end()
	// A daemon of an earlier release may give queries for each part.
	taken := new(pb.TakeQueriesResponse)
	for {
		part := fitting(answers)
		request := apiconv.EncodeAnswers(answers[:part])
		answers = answers[part:]
		request.AnswersOnly, request.Call = len(answers) > 0, id
		reply, err := call(ctx, c, c.takeQueries, request)
		if err != nil {
			return nil, err
		}
		if taken.Queries = append(taken.Queries, reply.GetQueries()...); len(answers) == 0 {
			return apiconv.DecodeQueries(taken)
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
