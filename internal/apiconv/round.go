// Package apiconv turns the library's values into the API's messages and back.
// Both directions sit side by side, so that the daemon and its client agree.
package apiconv

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// EncodeRequest needs a valid request, whose numbers fit the message.
func EncodeRequest(r peersample.Request) *pb.SampleRequest {
	return &pb.SampleRequest{Count: int32(r.Count), AllowPartial: r.AllowPartial, MinDistinct: int32(r.MinDistinct)}
}

// DecodeRequest is the inverse of EncodeRequest. It does not validate.
func DecodeRequest(m *pb.SampleRequest) peersample.Request {
	return peersample.Request{Count: int(m.GetCount()), AllowPartial: m.GetAllowPartial(), MinDistinct: int(m.GetMinDistinct())}
}

// EncodeRound returns the message for a round.
func EncodeRound(round peersample.Round) *pb.SampleResponse {
	m := &pb.SampleResponse{Peers: make([]*pb.Peer, len(round.Peers)), Distinct: int32(round.Distinct), Reach: round.Reach}
	if round.Partial {
		m.Partial = new(true)
	}
	for i := range round.Peers {
		m.Peers[i] = encodePeer(&round.Peers[i])
	}
	return m
}

func encodePeer(p *peersample.Peer) *pb.Peer {
	m := &pb.Peer{
		Id:        p.ID.String(),
		Address:   p.Addr.String(),
		Prefix:    p.Prefix.String(),
		AgeMs:     uint32(p.Age.Milliseconds()),
		ExpiresAt: timestamppb.New(p.ExpiresAt),
	}
	if p.ServicePort != 0 {
		m.ServiceAddress = new(p.ServiceAddr().String())
	}
	if key := p.ServiceKey.String(); key != "" {
		m.ServiceKey = &key
	}
	return m
}
