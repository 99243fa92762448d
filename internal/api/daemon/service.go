package daemon

import (
	"context"
	"errors"
	"iter"
	"net"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/daemon/share"
)

// node is the part of a *peersample.Node that the API serves.
type node interface {
	peersample.Voter
	StreamInto(context.Context, []peersample.Peer, peersample.StreamRequest) iter.Seq2[peersample.Event, error]
	Status() peersample.Status
	Census() peersample.Census
	SetServing(serving bool, expiry time.Duration)
	SetMinPrefixes(peersample.Floors) error
	Publish([]byte, peersample.PublishOptions) error
	ResetReach()
}

// service implements SamplerService.
type service struct {
	node          node
	samplers      samplers
	clients       *share.Ledger
	reloader      reloader
	droppedRounds atomic.Uint64
}

func newService(node node, newSampler func() sampler) *service {
	return &service{
		node:     node,
		samplers: samplers{create: newSampler, byConn: map[net.Conn]sampler{}},
		clients:  share.NewLedger(apiLimits),
	}
}

func (s *service) Sample(ctx context.Context, m *pb.SampleRequest) (reply *pb.SampleResponse, err error) {
	request := apiconv.DecodeRequest(m)
	if err := request.Validate(); err != nil {
		return nil, apiconv.EncodeError(err)
	}
	if ended := buildRound(ctx, request.Count, func() {
		reply, err = sample(s.samplers.of(ctx), m)
	}); ended != nil {
		return nil, whyEnded(ctx)
	}
	if err != nil {
		return nil, apiconv.EncodeError(err)
	}
	return reply, nil
}

func (s *service) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	status := encodeStatus(s.node.Status())
	status.KnownFields = int32(status.ProtoReflect().Descriptor().Fields().Len())
	s.reloader.addTo(status)
	return status, nil
}

func (s *service) Census(ctx context.Context, request *pb.CensusRequest) (reply *pb.CensusResponse, _ error) {
	if share.CallOf(ctx).BuildLarge(ctx, censusBytes, func() {
		report := s.node.Census()
		if !request.GetIncludeSightings() {
			report.Sightings, report.DrawnPrefixes = nil, nil
		}
		reply = apiconv.EncodeCensus(&report)
	}) != nil {
		return nil, whyEnded(ctx)
	}
	return reply, nil
}

func (s *service) SetServing(_ context.Context, request *pb.SetServingRequest) (*pb.SetServingResponse, error) {
	expiry := request.GetExpiresIn().AsDuration()
	switch {
	case request.Serving == nil:
		return nil, invalid("serving is required, and must be true or false")
	case request.ExpiresIn != nil && expiry <= 0:
		return nil, invalid("the expiry must be positive; leave it out for none")
	}
	s.node.SetServing(request.GetServing(), expiry)
	return &pb.SetServingResponse{}, nil
}

func (s *service) SetMinPrefixes(_ context.Context, request *pb.SetMinPrefixesRequest) (*pb.SetMinPrefixesResponse, error) {
	// A private node would take an empty request as one for the lowest floor.
	if request.GetMinPrefixes() == 0 {
		return nil, invalid("minPrefixes is required, and must be positive")
	}
	if err := s.node.SetMinPrefixes(apiconv.DecodeFloors(request)); err != nil {
		return nil, apiconv.EncodeError(err)
	}
	return &pb.SetMinPrefixesResponse{}, nil
}

func (s *service) ResetReach(context.Context, *pb.ResetReachRequest) (*pb.ResetReachResponse, error) {
	s.node.ResetReach()
	return &pb.ResetReachResponse{}, nil
}

func invalid(problem string) error {
	return connect.NewError(connect.CodeInvalidArgument, errors.New(problem))
}

// whyEnded returns the error for a call whose context has ended.
func whyEnded(ctx context.Context) error {
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, errors.New("the call's deadline has passed"))
	case errors.Is(cause, share.ErrDisplaced):
		return connect.NewError(connect.CodeResourceExhausted, cause)
	}
	// Only a client that has not left will read this.
	return connect.NewError(connect.CodeUnavailable, errors.New("the daemon is stopping"))
}
