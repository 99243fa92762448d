package client

import (
	"context"
	"errors"
	"iter"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

var _ peersample.VoteStreamer = (*Client)(nil)

// errStopped says that the reader of Votes has left its loop.
var errStopped = errors.New("stopped")

// Votes does what [peersample.Node.Votes] does, and fails as [Client.Poll] does.
// Stopping before the result closes a connection, so a Quorum is a little cheaper than a rule of your own.
func (c *Client) Votes(ctx context.Context, request peersample.PollRequest) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		result, err := c.streamPoll(ctx, request, func(event peersample.PollEvent) bool { return yield(event, nil) })
		if !errors.Is(err, errStopped) {
			yield(peersample.PollEvent{PollResult: result}, err)
		}
	}
}

// streamPoll shows the round and each vote, until show returns false.
func (c *Client) streamPoll(ctx context.Context, request peersample.PollRequest, show func(peersample.PollEvent) bool) (peersample.PollResult, error) {
	p, err := c.openPoll(ctx, request)
	if err != nil {
		return peersample.PollResult{}, err
	}
	defer c.openPolls.Add(-1)

	ctx, w := c.watch(ctx, p.takes())
	defer w.end()

	var event peersample.PollEvent
	// own is why the client has ended the stream.
	var own error
	begun, voted := false, false
	use := func(m *pb.StreamVotesResponse) bool {
		begun = true
		w.expect(false, 0) // the reader's time is not the daemon's
		defer w.expect(true, p.takes())
		if own = c.ended(ctx); own != nil || m.GetEvent() == nil { // a newer daemon may have other events
			return own == nil
		}
		if event, own = apiconv.DecodeVotesEvent(m); own == nil {
			own = p.admit(&event)
		}
		if own != nil || m.GetResult() != nil {
			return false
		}
		if voted = voted || event.Arrived != nil; !show(event) {
			own = errStopped
		}
		return own == nil
	}
	message := &pb.StreamVotesRequest{Poll: apiconv.EncodePollRequest(p.request)}
	err = c.persist(ctx, func() (bool, error) {
		err := c.receiveVotes(ctx, message, use)
		return begun, err
	})
	if err = c.explain(w.blame(err)); own != nil {
		err = own
	}
	if err == nil {
		return event.PollResult, nil
	}
	if byOwnRule := errors.Is(err, errStopped) || errors.Is(err, context.Canceled); !byOwnRule || !voted {
		c.lostResults.Add(lostBy(p.request.Request, err))
	}
	return peersample.PollResult{}, err
}

// receiveVotes passes each message to use until that returns false. A pipe that has given its result is kept for another poll.
func (c *Client) receiveVotes(ctx context.Context, request *pb.StreamVotesRequest, use func(*pb.StreamVotesResponse) bool) error {
	return c.streamVotes.exchange(ctx, request, func(end *pipeEnd) (more bool, _ error) {
		m := new(pb.StreamVotesResponse)
		if err := end.receive(m); err != nil {
			return false, err
		}
		if more = use(m); !more && m.GetResult() == nil {
			return false, errStopped
		}
		return more, nil
	})
}
