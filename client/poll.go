package client

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/tessellate/peersample"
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
	reply, err := callDueIn(ctx, c, p.takes(), c.poll, apiconv.EncodePollRequest(p.request))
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
	open := int(c.openPolls.Add(1))
	if open > endpoint.MaxOpenPolls {
		c.openPolls.Add(-1)
		return nil, cmp.Or(c.sleep(ctx, endpoint.RefusalDelay), peersample.ErrTooManyPolls)
	}
	request.Open = withOpen(request.Open, open)
	request.Query, request.Missed = bytes.Clone(request.Query), c.lostResults.Take()
	return &askedPoll{c, request, pollStart{moment: c.now()}}, nil
}

// takes returns how long the daemon may take over the poll.
func (p *askedPoll) takes() time.Duration {
	return cmp.Or(p.request.Timeout, peersample.DefaultPollTimeout)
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
