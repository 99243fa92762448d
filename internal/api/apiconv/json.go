package apiconv

import (
	"bytes"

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
	if round, ok := message.(*pb.SampleResponse); ok {
		return appendRoundJSON(b, round), nil
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(b, message.(proto.Message))
}

// Unmarshal implements connect.Codec. An empty body is an empty message.
func (JSON) Unmarshal(data []byte, message any) error {
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}
