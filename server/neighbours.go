package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

func (s *service) StreamNeighbours(ctx context.Context, m *pb.StreamNeighboursRequest, stream *connect.ServerStream[pb.StreamNeighboursResponse]) error {
	return s.streamNeighbours(ctx, m, stream.Send)
}

func (s *service) streamNeighbours(ctx context.Context, m *pb.StreamNeighboursRequest, send func(*pb.StreamNeighboursResponse) error) error {
	c, request := callOf(ctx), peersample.NeighboursRequest{Count: int(m.GetCount())}
	if err := c.openStream(request); err != nil {
		return err
	}
	defer s.rooms.streams.leave(&c.occupant)
	for hood, err := range s.node.Neighbours(ctx, request) {
		if err != nil {
			return failure(ctx, err)
		}
		if err := sendEvent(c, send, apiconv.EncodeNeighbourhood(hood), 0); err != nil {
			return err
		}
		// The next report is made once this one has been read, so none queues.
		c.awaitReader(ctx, readerCheck, func() bool { return c.behind(0) })
	}
	return nil
}
