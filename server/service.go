package server

import (
	"context"
	"encoding/hex"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/internal/node/host/clock"
)

// node is the part of a *peersample.Node that the API serves.
type node interface {
	peersample.QuerySource
	peersample.NeighbourSource
	SetReply(ctx context.Context, reply []byte, expiry time.Duration) error
	ClearReply(context.Context) error
	WaitReady(context.Context) error
	Status() peersample.Status
	Census() peersample.Census
	SetServing(serving bool, expiry time.Duration)
	SetStandby(standby bool, expiry time.Duration)
	SetService(port uint16, key []byte) error
	peersample.Grouper
	SetMinPrefixes(peersample.Floors) error
	PublishContext(context.Context, []byte, peersample.PublishOptions) error
	ResetReachContext(context.Context) error
}

// service implements SamplerService.
type service struct {
	node      node
	version   string
	wallClock func() time.Time
	// now is the clock by which the node counts a stream's intervals.
	now      func() time.Duration
	users    *users
	rooms    rooms
	reloader reloader
	subjects subjects
	spin     *spin
	called   func()
	// idleTimeout is for pipes.
	idleTimeout                 time.Duration
	queries                     streamQueries
	droppedRounds, refusedPolls atomic.Uint64
}

func newService(node node, newUser func() user, unnamed user) *service {
	return &service{node: node, wallClock: time.Now, now: clock.Now, users: newUsers(newUser, unnamed), rooms: newRooms(), subjects: newSubjects(), spin: newSpin(clock.Now()), idleTimeout: idleTimeout, called: func() {}}
}

// peerBuffers spare the collector a large round's peers, which live only until they are encoded.
var peerBuffers = sync.Pool{New: func() any { return new([]peersample.Peer) }}

func (s *service) Sample(ctx context.Context, m *pb.SampleRequest) (*pb.SampleResponse, error) {
	c, request := callOf(ctx), apiconv.DecodeRequest(m)
	if err := request.Validate(); err != nil {
		return nil, apiconv.EncodeError(err)
	}
	if err := c.prepare(ctx, request.Count); err != nil {
		return nil, err
	}
	s.called()
	buffer := peerBuffers.Get().(*[]peersample.Peer)
	defer peerBuffers.Put(buffer)
	round, err := s.users.of(c.name).SampleInto(*buffer, request)
	if err != nil {
		return nil, apiconv.EncodeError(err)
	}
	*buffer = round.Peers
	return c.encoder().Round(apiconv.AsAsked(round, m)), nil
}

func (s *service) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	status, err := apiconv.EncodeStatus(s.node.Status())
	status.Version = s.version
	s.reloader.addTo(status)
	return status, err
}

func (s *service) Census(ctx context.Context, request *pb.CensusRequest) (*pb.CensusResponse, error) {
	if err := callOf(ctx).prepare(ctx, peersample.MaxCount); err != nil {
		return nil, err
	}
	report := s.node.Census()
	if !request.GetIncludeSightings() {
		report.Sightings, report.DrawnPrefixes, report.Known = nil, nil, nil
	}
	return apiconv.EncodeCensus(report)
}

func (s *service) SetServing(ctx context.Context, request *pb.SetServingRequest) (*pb.SetServingResponse, error) {
	revision, err := s.flip(ctx, request.IfRevision, "serving", request.Serving, request.GetExpiresIn(), s.node.SetServing)
	return &pb.SetServingResponse{Revision: revision}, err
}

func (s *service) SetStandby(ctx context.Context, request *pb.SetStandbyRequest) (*pb.SetStandbyResponse, error) {
	revision, err := s.flip(ctx, request.IfRevision, "standby", request.Standby, request.GetExpiresIn(), s.node.SetStandby)
	return &pb.SetStandbyResponse{Revision: revision}, err
}

// flip sets a switch of the node, for a time or for good.
func (s *service) flip(ctx context.Context, ifRevision *uint64, name string, on *bool, expiry *durationpb.Duration, set func(bool, time.Duration)) (*uint64, error) {
	switch {
	case on == nil:
		return nil, invalid(name + " is required, and must be true or false")
	case expiry != nil && expiry.AsDuration() <= 0:
		return nil, invalid("the expiry must be positive; leave it out for none")
	}
	return s.subjects.switches.change(ctx, ifRevision, func() error {
		set(*on, expiry.AsDuration())
		return nil
	})
}

func (s *service) SetMinPrefixes(ctx context.Context, request *pb.SetMinPrefixesRequest) (*pb.SetMinPrefixesResponse, error) {
	// A private node would take an empty request as one for the lowest floor.
	if request.GetMinPrefixes() == 0 {
		return nil, invalid("minPrefixes is required, and must be positive")
	}
	revision, err := s.subjects.settings.change(ctx, request.IfRevision, func() error {
		return failure(ctx, s.node.SetMinPrefixes(apiconv.DecodeFloors(request)))
	})
	return &pb.SetMinPrefixesResponse{Revision: revision}, err
}

func (s *service) SetService(ctx context.Context, request *pb.SetServiceRequest) (*pb.SetServiceResponse, error) {
	// One that was left out by mistake would otherwise be withdrawn.
	key, err := hex.DecodeString(request.GetServiceKey())
	if err != nil || request.ServiceKey == nil || request.ServicePort == nil || request.GetServicePort() > math.MaxUint16 {
		return nil, invalid(`both servicePort, from 0 to 65535, and serviceKey, in hexadecimal, are required: 0 and "" mean none`)
	}
	revision, err := s.subjects.settings.change(ctx, request.IfRevision, func() error {
		return failure(ctx, s.node.SetService(uint16(request.GetServicePort()), key))
	})
	return &pb.SetServiceResponse{Revision: revision}, err
}

// mapPiece takes the room of the least large reply.
const mapPiece = 512 << 10

func (s *service) Grouping(ctx context.Context, request *pb.GroupingRequest) (*pb.GroupingResponse, error) {
	g := s.node.Grouping()
	reply := &pb.GroupingResponse{Ipv4Bits: int32(g.IPv4PrefixBits), Ipv6Bits: int32(g.IPv6PrefixBits)}
	if g.ASMap == nil {
		return reply, nil
	}
	if reply.AsmapSha256 = g.ASMap.SHA256(); request.AsmapOffset != nil {
		if err := callOf(ctx).prepare(ctx, leastLarge); err != nil {
			return nil, err
		}
		reply.AsmapPiece = g.ASMap.Piece(int(request.GetAsmapOffset()), mapPiece)
	}
	return reply, nil
}

func (s *service) Publish(ctx context.Context, request *pb.PublishRequest) (*pb.PublishResponse, error) {
	options := peersample.PublishOptions{Force: request.GetForce(), DryRun: request.GetDryRun()}
	revision, err := s.subjects.settings.change(ctx, request.IfRevision, func() error {
		return failure(ctx, s.node.PublishContext(ctx, request.GetFile(), options))
	})
	return &pb.PublishResponse{Revision: revision}, err
}

func (s *service) ResetReach(ctx context.Context, request *pb.ResetReachRequest) (*pb.ResetReachResponse, error) {
	revision, err := s.subjects.settings.change(ctx, request.IfRevision, func() error {
		return failure(ctx, s.node.ResetReachContext(ctx))
	})
	return &pb.ResetReachResponse{Revision: revision}, err
}

func invalid(problem string) error {
	return connect.NewError(connect.CodeInvalidArgument, errors.New(problem))
}

// failure returns the error for a call that the node has failed, or nil if it has not.
func failure(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		return whyEnded(ctx)
	}
	return apiconv.EncodeError(err)
}

// whyEnded returns the error for a call whose context has ended, or whose caller has left.
func whyEnded(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return connect.NewError(connect.CodeDeadlineExceeded, errors.New("the call's deadline has passed"))
	}
	select {
	case <-callOf(ctx).stopping:
		return connect.NewError(connect.CodeUnavailable, errors.New("the daemon is stopping"))
	default:
		return connect.NewError(connect.CodeCanceled, errors.New("the caller has hung up: keep both sides of the connection open until the reply"))
	}
}
