package apiconv

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// Event is a StreamRoundsResponse in the library's terms.
type Event struct {
	Number uint64
	// Round is ignored if Refusal is set.
	Round   peersample.Round
	Refusal *peersample.Refusal
}

func (e *Event) refusalMessage() proto.Message {
	return &pb.StreamRoundsResponse{Number: e.Number, Result: &pb.StreamRoundsResponse_Refusal{Refusal: EncodeRefusal(e.Refusal)}}
}

// Proto is a Connect codec for the daemon. Beside messages it writes a
// *peersample.Round and an *Event, straight to the bytes of theirs.
type Proto struct{}

// Name implements connect.Codec.
func (Proto) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (p Proto) Marshal(message any) ([]byte, error) { return p.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (Proto) MarshalAppend(b []byte, message any) ([]byte, error) {
	switch m := message.(type) {
	case *peersample.Round:
		return AppendRound(b, *m), nil
	case *Event:
		if m.Refusal == nil {
			b = protowire.AppendTag(appendNumber(b, 1, m.Number), 2, protowire.BytesType)
			start := len(b)
			b = AppendRound(b, m.Round)
			return slices.Insert(b, start, binary.AppendUvarint(nil, uint64(len(b)-start))...), nil
		}
		message = m.refusalMessage()
	}
	return proto.MarshalOptions{}.MarshalAppend(b, message.(proto.Message))
}

// Unmarshal implements connect.Codec.
func (Proto) Unmarshal(data []byte, message any) error {
	return proto.Unmarshal(data, message.(proto.Message))
}
