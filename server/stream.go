package server

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/share"
)

// openStream checks a request, and takes one of the caller's streams until done is called.
func openStream(ctx context.Context, request interface{ Validate() error }) (_ context.Context, done func(), _ error) {
	if err := request.Validate(); err != nil {
		return nil, nil, apiconv.EncodeError(err)
	}
	ctx, done, err := share.CallOf(ctx).Stream(ctx)
	if err != nil {
		return nil, nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the limit is %d streams: %w", maxStreams, err))
	}
	return ctx, done, nil
}

// StreamRounds keeps no queue. The socket holds what a reader has yet to take, and
// only as much of it as can still be in time.
func (s *service) StreamRounds(ctx context.Context, m *pb.StreamRoundsRequest, stream *connect.ServerStream[pb.StreamRoundsResponse]) error {
	request := apiconv.DecodeStreamRequest(m)
	call := share.CallOf(ctx)
	ctx, done, err := openStream(ctx, request)
	if err != nil {
		return err
	}
	defer done()

	var sent uint64
	// Only the messages of a small round are kept for the next.
	encode, peers := new(apiconv.Encoder).Event, make([]peersample.Peer, request.Count)
	if request.Count > smallRound {
		encode = apiconv.EncodeEvent
	}
	for event, err := range s.node.StreamInto(ctx, peers, request) {
		switch {
		case ctx.Err() != nil:
			return whyEnded(ctx)
		case err != nil:
			return apiconv.EncodeError(err)
		case call.Behind(request.Ahead):
			continue
		}
		s.droppedRounds.Add(event.Number - sent - 1)
		sent = event.Number
		event.Round = apiconv.AsAsked(event.Round, m.GetRound())
		var reply *pb.StreamRoundsResponse
		ended := buildRound(ctx, len(event.Peers), func() { reply = encode(event) })
		if ended != nil {
			return whyEnded(ctx)
		}
		if err := call.Send(func() error { return stream.Send(reply) }); err != nil {
			return err
		}
	}
	return nil
}
