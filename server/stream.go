package server

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/missed"
)

// openStream checks a request, and takes a place among the streams. The caller must leave it.
func (c *call) openStream(request interface{ Validate() error }) error {
	if err := request.Validate(); err != nil {
		return apiconv.EncodeError(err)
	}
	if !c.rooms.streams.enter(&c.occupant) {
		return full(fmt.Sprintf("too many streams are open: a process may have %d, and all together %d", maxStreams, c.rooms.streams.size))
	}
	return nil
}

// sendEvent sends one message of a stream. Its reader is behind if it leaves that unread for longer than within.
func sendEvent[Message any](c *call, send func(*Message) error, m *Message, within time.Duration) error {
	err := c.noteSent(within, func() error { return send(m) })
	c.sent()
	if !c.more {
		// Go runs what a timer has woken before what has yielded. Streams that fill
		// the thread would starve every read and accept, unless they queued with them.
		runtime.Gosched()
	}
	return err
}

func (s *service) StreamRounds(ctx context.Context, m *pb.StreamRoundsRequest, stream *connect.ServerStream[pb.StreamRoundsResponse]) error {
	return s.streamRounds(ctx, m, stream.Send)
}

// streamRounds keeps no queue. The socket holds what a reader has yet to take, and
// only as much of it as can still be in time. No round is drawn for a reader that is behind.
func (s *service) streamRounds(ctx context.Context, m *pb.StreamRoundsRequest, send func(*pb.StreamRoundsResponse) error) error {
	c, request := callOf(ctx), apiconv.DecodeStreamRequest(m)
	if err := c.openStream(request); err != nil {
		return err
	}
	defer s.rooms.streams.leave(&c.occupant)

	if m.GetOwnInterval() != nil {
		request.Behind = peersample.MaxAhead // so that even a reader at the least interval can get ahead
	}
	c.grace.Store(int64(request.Ahead))
	defer c.grace.Store(0)

	dropped := new(missed.Rounds)
	stopListening := c.listen(dropped, request.Ahead > 0)
	defer stopListening()
	var sent uint64
	began, interval := s.now()-request.Behind, cmp.Or(request.Interval, peersample.DefaultInterval)
	for event, err := range s.users.of(c.name).StreamInto(missed.With(ctx, dropped), make([]peersample.Peer, request.Count), request) {
		if err != nil {
			stopListening() // the node must hear of the rounds that the reader dropped as it left
			return failure(ctx, err)
		}
		event.Round = apiconv.AsAsked(event.Round, m.GetRound())
		if err := c.prepare(ctx, len(event.Peers)); err != nil {
			dropped.Add(1)
			return err
		}
		if c.holdsLarge && event.Expired(s.wallClock()) { // it has waited for its place
			c.sent()
			dropped.Add(1)
			continue
		}
		if m.GetOwnInterval() == nil {
			s.droppedRounds.Add(event.Number - sent - 1)
		}
		sent = event.Number
		// A bunch goes out in one write, and so do the rounds by which a stream catches up.
		untilDraw := func() time.Duration {
			return began + time.Duration(sent)*interval - request.Early(sent+1) - s.now()
		}
		c.more = !c.holdsLarge && (c.ready == nil || len(c.ready) > 0) && (request.Early(sent+1) > 0 || c.ready != nil && untilDraw() <= 0)
		if err := sendEvent(c, send, c.encoder().Event(event), request.Ahead+request.Early(event.Number)); err != nil {
			if c.ready != nil {
				sleep(ctx, watchEvery) // until the pipe has been read to its end
			}
			stopListening()
			dropped.Add(1)
			return err
		}
		if c.ready != nil {
			c.awaitReady(ctx, max(interval, min(m.GetOwnInterval().AsDuration(), peersample.MaxInterval)))
		} else if early := request.Early(event.Number + 1); !c.more && len(c.lag.unread) > 0 {
			// The node's own sleep is cheaper, and will do if the reader cannot be behind by its end.
			if untilDraw := untilDraw(); max(untilDraw, 0) >= time.Until(c.lag.unread[0].readBy)+early {
				sleep(ctx, untilDraw)
				c.awaitReader(ctx, min(interval/2, readerCheck), func() bool { return c.behind(early) })
			}
		}
	}
	return nil
}
