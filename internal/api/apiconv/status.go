package apiconv

import (
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// EncodeStatus returns the message for a status.
func EncodeStatus(s peersample.Status) (*pb.StatusResponse, error) {
	refusal := EncodeRefusal(s.Refusal)
	s.Refusal = nil // the message has its reason as an enum
	m := new(pb.StatusResponse)
	err := byName(s, m)
	m.Refusal, m.NetworkSerial = refusal, s.NetworkFile.Serial
	m.KnownFields = int32(m.ProtoReflect().Descriptor().Fields().Len())
	return m, err
}

// byName fills a message from a report whose JSON has the same names, so a new field needs no
// code here. JSON also mends text that is not UTF-8, for which Protocol Buffers would refuse the
// whole message: routers, resolvers and file names promise no such thing.
func byName(report any, m proto.Message) error {
	text, err := json.Marshal(report)
	if err != nil {
		return err
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, m)
}
