package apiconv

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestAStaleRevisionIsReadFromItsDetail(t *testing.T) {
	encoded, _ := errors.AsType[*connect.Error](EncodeStale(41))
	reworded := EncodeFailure(encoded)
	reworded.Message = "try 7"
	for name, err := range map[string]error{
		"over HTTP":          encoded,
		"through a pipe":     DecodeFailure(reworded),
		"from a 0.8 daemon,": DecodeFailure(&pb.Failure{Code: "aborted", Message: encoded.Message()}),
	} {
		if present, stale := DecodeStale(err); present != 41 || !stale {
			t.Errorf("%s it is %d, %v", name, present, stale)
		}
	}
}
