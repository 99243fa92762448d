package server

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

// sampler is the part of a *peersample.Client that the API serves.
type sampler interface {
	SampleInto([]peersample.Peer, peersample.Request) (peersample.Round, error)
}

// peerBuffers spare the collector a large round's peers, which live only until they are encoded.
var peerBuffers = sync.Pool{New: func() any { return new([]peersample.Peer) }}

// sample draws a round, and returns its message.
func sample(from sampler, request *pb.SampleRequest) (*pb.SampleResponse, error) {
	buffer := peerBuffers.Get().(*[]peersample.Peer)
	defer peerBuffers.Put(buffer)
	round, err := from.SampleInto(*buffer, apiconv.DecodeRequest(request))
	if err != nil {
		return nil, err
	}
	*buffer = round.Peers
	return apiconv.EncodeRound(apiconv.AsAsked(round, request)), nil
}

// samplers gives each connection that calls Sample a sampler of its own, so that
// its rounds are independent whatever others ask.
type samplers struct {
	create func() sampler

	mu     sync.Mutex
	byConn map[net.Conn]sampler
	// spare is that of the last connection to close. A script that connects for
	// each round thus goes on where it left off.
	spare sampler
}

type connKey struct{}

// open is an http.Server's ConnContext.
func (s *samplers) open(ctx context.Context, conn net.Conn) context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byConn[conn] = nil
	return context.WithValue(ctx, connKey{}, conn)
}

// noteState is an http.Server's ConnState.
func (s *samplers) noteState(conn net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if used := s.byConn[conn]; used != nil {
		s.spare = used
	}
	delete(s.byConn, conn)
}

// of returns the sampler for a call.
func (s *samplers) of(ctx context.Context) sampler {
	conn := ctx.Value(connKey{}).(net.Conn)
	s.mu.Lock()
	defer s.mu.Unlock()
	own, open := s.byConn[conn]
	if own == nil {
		own, s.spare = s.spare, nil
	}
	if own == nil {
		own = s.create()
	}
	if open {
		s.byConn[conn] = own
	}
	return own
}
