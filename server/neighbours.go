package server

import (
	"context"
	"sync"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/endpoint"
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
	var telling sync.Mutex
	tell := func(ctx context.Context, m *pb.StreamNeighboursResponse) error {
		telling.Lock()
		defer telling.Unlock()
		err := sendEvent(c, send, m, 0)
		// The next report is made once this one has been read, so none queues.
		c.awaitReader(ctx, readerCheck, func() bool { return err == nil && c.behind(0) })
		return err
	}
	if c.heartbeats {
		// Reports can be minutes apart, so their reader could not tell a dead connection from a quiet one.
		heartbeat := &pb.StreamNeighboursResponse{Heartbeat: true}
		if err := sendEvent(c, send, heartbeat, 0); err != nil {
			return err
		}
		var beating sync.WaitGroup
		defer beating.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		beating.Go(func() {
			for sleep(ctx, endpoint.HeartbeatEvery); ctx.Err() == nil && tell(ctx, heartbeat) == nil; {
				sleep(ctx, endpoint.HeartbeatEvery)
			}
		})
	}
	for hood, err := range s.node.Neighbours(ctx, request) {
		if err != nil {
			return failure(ctx, err)
		}
		if err := tell(ctx, apiconv.EncodeNeighbourhood(hood)); err != nil {
			return err
		}
	}
	return nil
}
