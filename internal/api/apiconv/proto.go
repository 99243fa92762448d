package apiconv

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// Proto is a Connect codec that writes our messages, and reads rounds, with their generated code.
// Connect's own walks tables, which a process that wakes for each round must first fetch from memory.
type Proto struct{}

// Name implements connect.Codec.
func (Proto) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (p Proto) Marshal(message any) ([]byte, error) { return p.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (Proto) MarshalAppend(b []byte, message any) ([]byte, error) {
	ours, ok := message.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	})
	if !ok { // such as gRPC's status
		return proto.MarshalOptions{}.MarshalAppend(b, message.(proto.Message))
	}
	start, size := len(b), ours.SizeVT()
	b = slices.Grow(b, size)[:start+size]
	_, err := ours.MarshalToSizedBufferVT(b[start:])
	return b, err
}

// Unmarshal implements connect.Codec. The texts and bytes of the messages of every round
// are parts of one copy of data, which spares their allocations.
func (Proto) Unmarshal(data []byte, message any) error {
	switch message.(type) {
	case *pb.SampleResponse, *pb.StreamRoundsResponse, *pb.PollResponse, *pb.StreamPollsResponse, *pb.StreamVotesResponse, *pb.TakeQueriesResponse,
		*pb.SampleRequest, *pb.PollRequest, *pb.StreamVotesRequest, *pb.TakeQueriesRequest,
		*pb.SetReplyRequest, *pb.SetReplyResponse, *pb.SetQueryRequest, *pb.SetQueryResponse:
		return message.(interface{ UnmarshalVTUnsafe([]byte) error }).UnmarshalVTUnsafe(slices.Clone(data))
	}
	return proto.Unmarshal(data, message.(proto.Message))
}
