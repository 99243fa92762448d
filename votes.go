package peersample

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/fresh"
	"github.com/tessellate/peersample/internal/protocol/poll"
)

// VoteStreamer is a [Voter] for engines that count votes as they come. A *Node is one, and so are its Clients and the client of a daemon.
type VoteStreamer interface {
	Voter
	// Votes makes one poll, and yields its peers, each vote, and its result.
	Votes(ctx context.Context, request PollRequest) iter.Seq2[PollEvent, error]
}

var (
	_ VoteStreamer = (*Node)(nil)
	_ VoteStreamer = (*Client)(nil)
)

// Votes is [Node.Poll] for a caller that counts for itself. The first event has the round, in Asked. Then each
// vote comes in Arrived, once for each place that its peer has. So does a missing one, as soon as it is known to be,
// unless that is for ErrNotAwaited. The last event is the result. Any error of Poll's ends the sequence in its place.
//
// To stop by a rule of your own, leave the loop or cancel ctx. That costs nothing once you have had a vote, so if you
// drop the poll undecided, say so in the next request's Missed. Attackers' votes come first: stop only on a count
// that the others cannot overturn, and use the outcomes of polls that overlap in the order of their starts.
//
// Votes and Poll are one user of the node.
func (n *Node) Votes(ctx context.Context, request PollRequest) iter.Seq2[PollEvent, error] {
	return n.own.Votes(ctx, request)
}

// Votes is [Node.Votes] for this client.
func (c *Client) Votes(ctx context.Context, request PollRequest) iter.Seq2[PollEvent, error] {
	return func(yield func(PollEvent, error) bool) {
		result, err := c.pollNow(ctx, request, func(event PollEvent) bool { return yield(event, nil) })
		if !errors.Is(err, errStopped) {
			yield(PollEvent{PollResult: result}, err)
		}
	}
}

// errStopped says that the reader of Votes has left its loop.
var errStopped = errors.New("stopped")

// pollNow makes one poll. Unless show is nil, it gets the round and each vote, until it returns false.
func (c *Client) pollNow(ctx context.Context, request PollRequest, show func(PollEvent) bool) (result PollResult, err error) {
	if err := cmp.Or(request.Validate(), ctx.Err(), c.node.driver.AwaitVerdict(ctx)); err != nil {
		return PollResult{}, err
	}
	n, changed, eager := c.node, clock.NewSignal(), show != nil
	sign, began := n.driver.LastSign(), n.driver.Now()
	p, err := c.startPoll(c.caller(&c.polls), nil, request, poll.Request{Eager: eager, Urgent: eager || request.Quorum > 0, Changed: changed.Raise})
	if err != nil {
		return PollResult{}, err
	}
	voted := false
	defer func() {
		p.end(err == nil || voted && (errors.Is(err, errStopped) || errors.Is(err, context.Canceled)))
		if err == nil {
			result = p.result
		}
	}()
	// handOver is the one check that everything passes on its way to the caller.
	handOver := func(event PollEvent) error {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case n.driver.Now() > fresh.PollEnd(began, request.Timeout) || n.driver.LastSign() != sign || event.Expired(n.config.WallClock()):
			return ErrExpired
		}
		if voted = voted || event.Arrived != nil; event.Votes == nil && !show(event) {
			return errStopped
		}
		return nil
	}

	if eager {
		err = handOver(PollEvent{Asked: new(p.result.Round())})
	}
	var arrived []Vote
	for err == nil {
		switch {
		case len(arrived) > 0:
			err, arrived = handOver(PollEvent{Arrived: &arrived[0]}), arrived[1:]
		case p.done:
			if err = handOver(PollEvent{PollResult: p.result}); err == nil {
				return p.result, nil
			}
		default:
			err = n.driver.Await(ctx, changed)
			p.collect(func(vote Vote) {
				if eager && !errors.Is(vote.Err, ErrNotAwaited) {
					arrived = append(arrived, vote)
				}
			})
		}
	}
	return PollResult{}, err
}
