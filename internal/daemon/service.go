package daemon

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/apiconv"
)

const (
	// maxRequestBytes is far more than any valid request takes.
	maxRequestBytes = 4 << 10

	sampleProcedure = peersamplev1connect.SamplerServiceSampleProcedure
	streamProcedure = peersamplev1connect.SamplerServiceStreamRoundsProcedure
)

// node is the part of a *peersample.Node that the API serves.
type node interface {
	SampleInto([]peersample.Peer, peersample.Request) (peersample.Round, error)
	Status() peersample.Status
	SetServing(serving bool, expiry time.Duration)
	ResetReach()
}

// service implements SamplerService.
type service struct {
	// Sample and StreamRounds have handlers of their own, which build no messages.
	peersamplev1connect.UnimplementedSamplerServiceHandler

	node          node
	streams       atomic.Int32
	droppedRounds atomic.Uint64
}

// serve answers the API's calls until the returned function is called.
func (s *service) serve(ctx context.Context, listener net.Listener, log *slog.Logger, failed chan<- error) (shutDown func()) {
	return serveHTTP(ctx, &shortcutListener{listener, ctx, s.node}, s.handler(), log, failed)
}

func (s *service) handler() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestBytes),
		// Most HTTP clients ask for gzip unbidden, and it only costs on a local socket.
		connect.WithCompressMinBytes(1<<30),
		connect.WithCodec(apiconv.Proto{}),
		connect.WithCodec(apiconv.JSON("json")),
		connect.WithCodec(apiconv.JSON("json; charset=utf-8")),
	)
	_, others := peersamplev1connect.NewSamplerServiceHandler(s, options)
	rounds := map[string]http.Handler{
		sampleProcedure: connect.NewUnaryHandlerSimple(sampleProcedure, s.sample, options),
		streamProcedure: connect.NewServerStreamHandlerSimple(streamProcedure, s.streamRounds, options),
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Only browsers send Origin. Any web page could otherwise reach an API on
		// a loopback port, by pointing its own name there.
		if _, ok := r.Header["Origin"]; ok {
			http.Error(w, "web pages may not call this API", http.StatusForbidden)
			return
		}
		// This is what curl -d sends unless told, and Connect's refusal has no text.
		if r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" {
			http.Error(w, "add the header 'content-type: application/json'", http.StatusUnsupportedMediaType)
			return
		}
		// HTTP/2 shares its connection, so the unread bytes may be another call's.
		if r.ProtoMajor > 1 {
			r = r.WithContext(context.WithValue(r.Context(), connKey{}, nil))
		}
		cmp.Or(rounds[r.URL.Path], others).ServeHTTP(w, r)
	})
}

func (s *service) sample(_ context.Context, request *pb.SampleRequest) (*peersample.Round, error) {
	round, err := s.node.SampleInto(nil, apiconv.DecodeRequest(request))
	if err != nil {
		return nil, apiconv.EncodeError(err)
	}
	return &round, nil
}

func (s *service) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return encodeStatus(s.node.Status()), nil
}

func (s *service) SetServing(_ context.Context, request *pb.SetServingRequest) (*pb.SetServingResponse, error) {
	expiry := request.GetExpiresIn().AsDuration()
	switch {
	case request.Serving == nil:
		return nil, invalid("serving is required, and must be true or false")
	case request.ExpiresIn != nil && request.GetServing():
		return nil, invalid("an expiry goes only with serving false")
	case request.ExpiresIn != nil && expiry <= 0:
		return nil, invalid("the expiry must be positive; leave it out for none")
	}
	s.node.SetServing(request.GetServing(), expiry)
	return &pb.SetServingResponse{}, nil
}

func (s *service) ResetReach(context.Context, *pb.ResetReachRequest) (*pb.ResetReachResponse, error) {
	s.node.ResetReach()
	return &pb.ResetReachResponse{}, nil
}

func invalid(problem string) error {
	return connect.NewError(connect.CodeInvalidArgument, errors.New(problem))
}
