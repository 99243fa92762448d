package daemon

import (
	"context"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

func (s *service) Publish(_ context.Context, request *pb.PublishRequest) (*pb.PublishResponse, error) {
	options := peersample.PublishOptions{Force: request.GetForce(), DryRun: request.GetDryRun()}
	if err := s.node.Publish(request.GetFile(), options); err != nil {
		return nil, apiconv.EncodePublishError(err)
	}
	return &pb.PublishResponse{}, nil
}
