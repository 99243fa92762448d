package server

import (
	"context"
	"errors"
	"iter"
	"net"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/api/share"
)

// node is the part of a *peersample.Node that the API serves.
type node interface {
	peersample.Voter
	StreamInto(context.Context, []peersample.Peer, peersample.StreamRequest) iter.Seq2[peersample.Event, error]
	Status() peersample.Status
	Census() peersample.Census
	SetServing(serving bool, expiry time.Duration)
	SetStandby(standby bool, expiry time.Duration)
	SetMinPrefixes(peersample.Floors) error
	Publish([]byte, peersample.PublishOptions) error
	ResetReach()
}

// service implements SamplerService.
type service struct {
	node          node
	version       string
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
	status, err := apiconv.EncodeStatus(s.node.Status())
	status.Version = s.version
	s.reloader.addTo(status)
	return status, err
}

func (s *service) Census(ctx context.Context, request *pb.CensusRequest) (reply *pb.CensusResponse, err error) {
	if share.CallOf(ctx).BuildLarge(ctx, censusBytes, func() {
		report := s.node.Census()
		if !request.GetIncludeSightings() {
			report.Sightings, report.DrawnPrefixes = nil, nil
		}
		reply, err = apiconv.EncodeCensus(report)
	}) != nil {
		return nil, whyEnded(ctx)
	}
	return reply, err
}

func (s *service) SetServing(_ context.Context, request *pb.SetServingRequest) (*pb.SetServingResponse, error) {
	return &pb.SetServingResponse{}, flip("serving", request.Serving, request.GetExpiresIn(), s.node.SetServing)
}

func (s *service) SetStandby(_ context.Context, request *pb.SetStandbyRequest) (*pb.SetStandbyResponse, error) {
	return &pb.SetStandbyResponse{}, flip("standby", request.Standby, request.GetExpiresIn(), s.node.SetStandby)
}

// flip sets a switch of the node, for a time or for good.
func flip(name string, on *bool, expiry *durationpb.Duration, set func(bool, time.Duration)) error {
	switch {
	case on == nil:
		return invalid(name + " is required, and must be true or false")
	case expiry != nil && expiry.AsDuration() <= 0:
		return invalid("the expiry must be positive; leave it out for none")
	}
	set(*on, expiry.AsDuration())
	return nil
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

func (s *service) Publish(_ context.Context, request *pb.PublishRequest) (*pb.PublishResponse, error) {
	options := peersample.PublishOptions{Force: request.GetForce(), DryRun: request.GetDryRun()}
	if err := s.node.Publish(request.GetFile(), options); err != nil {
		return nil, apiconv.EncodeError(err)
	}
	return &pb.PublishResponse{}, nil
}

func (s *service) ResetReach(context.Context, *pb.ResetReachRequest) (*pb.ResetReachResponse, error) {
	s.node.ResetReach()
	return &pb.ResetReachResponse{}, nil
}

func invalid(problem string) error {
	return connect.NewError(connect.CodeInvalidArgument, errors.New(problem))
}

// failure returns the error for a call that the node has failed.
func failure(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return whyEnded(ctx)
	}
	return apiconv.EncodeError(err)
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
