package apiconv

import (
	"bytes"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// JSON is a Connect codec, named by its value. Unlike Connect's own it writes
// fields that are zero, so that scripts always find "ageMs" and "serving", and
// refuses unknown fields, so that a misspelt "minDistinct" is not ignored.
type JSON string

// Name implements connect.Codec.
func (j JSON) Name() string { return string(j) }

// Marshal implements connect.Codec.
func (j JSON) Marshal(message any) ([]byte, error) { return j.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (JSON) MarshalAppend(b []byte, message any) ([]byte, error) {
	switch m := message.(type) {
	case *pb.SampleResponse:
		return appendRoundJSON(b, m), nil
	case *pb.PollResponse:
		return appendResultJSON(b, m), nil
	case *pb.TakeQueriesResponse:
		return appendQueriesJSON(b, m), nil
	case *pb.StreamRoundsResponse:
		if m.GetRound() != nil {
			b = appendTime(appendPlaceJSON(b, m.GetNumber(), m.GetElapsedMs()), `,"dueAt":"`, m.GetDueAt())
			return append(appendRoundJSON(append(b, `,"round":`...), m.GetRound()), '}'), nil
		}
	case *pb.StreamPollsResponse:
		if m.GetRefusal() == nil {
			return appendEventJSON(append(appendPlaceJSON(b, m.GetNumber(), m.GetElapsedMs()), ','), nil, m.GetArrived(), m.GetResult()), nil
		}
	case *pb.StreamVotesResponse:
		return appendEventJSON(append(b, '{'), m.GetAsked(), m.GetArrived(), m.GetResult()), nil
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(b, message.(proto.Message))
}

// appendPlaceJSON begins a message of a stream.
func appendPlaceJSON(b []byte, number uint64, elapsedMs float64) []byte {
	b = append(appendUint64(b, `{"number":"`, number), `,"elapsedMs":`...)
	return strconv.AppendFloat(b, elapsedMs, 'f', -1, 64)
}

// appendEventJSON ends a message with the one of these that it has.
func appendEventJSON(b []byte, asked *pb.SampleResponse, arrived *pb.Vote, result *pb.PollResponse) []byte {
	switch {
	case asked != nil:
		b = appendRoundJSON(append(b, `"asked":`...), asked)
	case arrived != nil:
		b = appendVoteJSON(append(b, `"arrived":`...), arrived)
	default:
		b = appendResultJSON(append(b, `"result":`...), result)
	}
	return append(b, '}')
}

// Unmarshal implements connect.Codec. An empty body is an empty message.
func (JSON) Unmarshal(data []byte, message any) error {
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}
