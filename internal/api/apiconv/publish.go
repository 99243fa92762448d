package apiconv

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// publishErrors gives the library's error for each code with which Publish turns a file down.
var publishErrors = map[connect.Code]error{
	connect.CodeFailedPrecondition: peersample.ErrFileRefused,
	connect.CodeOutOfRange:         peersample.ErrFileDoubtful,
}

// EncodePublishError gives an error of Publish its API code.
func EncodePublishError(err error) error {
	for code, reason := range publishErrors {
		if errors.Is(err, reason) {
			return connect.NewError(code, err)
		}
	}
	return EncodeError(err)
}

// DecodePublishError is the inverse of EncodePublishError. It leaves other errors as they are.
func DecodePublishError(err error) error {
	remote, ok := errors.AsType[*connect.Error](err)
	if !ok || publishErrors[remote.Code()] == nil {
		return err
	}
	reason := publishErrors[remote.Code()]
	return fmt.Errorf("%w%s", reason, strings.TrimPrefix(remote.Message(), reason.Error()))
}

// EncodeNetworkFile returns the message for the file in force.
func EncodeNetworkFile(f peersample.NetworkFileStatus) *pb.NetworkFile {
	m := &pb.NetworkFile{
		Digest: f.Digest, Source: string(f.Source), Publishers: f.Publishers, MinSignatures: int32(f.MinSignatures), Follows: f.Follows,
	}
	if f.From.IsValid() {
		m.From = f.From.String()
	}
	return m
}
