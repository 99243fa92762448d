package server

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/endpoint"
)

func (s *service) WaitReady(ctx context.Context, m *pb.WaitReadyRequest) (*pb.WaitReadyResponse, error) {
	c, timeout := callOf(ctx), time.Duration(math.MaxInt64)
	if m.GetTimeout() != nil {
		timeout = m.GetTimeout().AsDuration()
	}
	if timeout < 0 {
		return nil, invalid("the timeout must not be negative; leave it out for none")
	}
	if s.rooms.watches.enter(&c.occupant) {
		defer s.rooms.watches.leave(&c.occupant)
	} else {
		timeout = min(timeout, endpoint.RefusalDelay)
		c.beLast()
	}
	wait, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := s.node.WaitReady(wait)
	if refusal, ok := errors.AsType[*peersample.Refusal](err); ok {
		err = refusal // the message starts with its reason
	}
	return &pb.WaitReadyResponse{}, failure(ctx, err)
}
