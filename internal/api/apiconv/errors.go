package apiconv

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

var reasons = map[pb.RefusalReason]error{
	pb.RefusalReason_REFUSAL_REASON_TOO_FEW_PEERS: peersample.ErrTooFewPeers,
	pb.RefusalReason_REFUSAL_REASON_CATCHING_UP:   peersample.ErrCatchingUp,
	pb.RefusalReason_REFUSAL_REASON_CUT_OFF:       peersample.ErrCutOff,
}

// codes are those of the library's errors. Any other is "unavailable".
var codes = map[error]connect.Code{
	peersample.ErrInvalidRequest: connect.CodeInvalidArgument,
	peersample.ErrFileRefused:    connect.CodeFailedPrecondition,
	peersample.ErrFileDoubtful:   connect.CodeOutOfRange,
	peersample.ErrTooManyPolls:   connect.CodeResourceExhausted,
}

// EncodeRefusal returns the message for a refusal, or nil for nil.
func EncodeRefusal(r *peersample.Refusal) *pb.Refusal {
	if r == nil {
		return nil
	}
	m := &pb.Refusal{Message: r.Error(), Have: int32(r.Have), Need: int32(r.Need)}
	for reason, err := range reasons {
		if errors.Is(r, err) {
			m.Reason = reason
		}
	}
	return m
}

// DecodeRefusal is the inverse of EncodeRefusal. A reason that only a newer
// daemon knows keeps its text.
func DecodeRefusal(m *pb.Refusal) error {
	reason, known := reasons[m.GetReason()]
	if !known {
		return errors.New(m.GetMessage())
	}
	return &peersample.Refusal{Reason: reason, Have: int(m.GetHave()), Need: int(m.GetNeed())}
}

// EncodeError gives an error of the library its API code and details.
func EncodeError(err error) error {
	code := connect.CodeUnavailable
	for known, its := range codes {
		if errors.Is(err, known) {
			code = its
		}
	}
	// Protocol Buffers refuse text that is not UTF-8, and an error may quote a file.
	encoded := connect.NewError(code, errors.New(strings.ToValidUTF8(err.Error(), "\ufffd")))
	if refusal, ok := errors.AsType[*peersample.Refusal](err); ok {
		detail, err := connect.NewErrorDetail(EncodeRefusal(refusal))
		if err != nil {
			return err
		}
		encoded.AddDetail(detail)
	}
	return encoded
}

// DecodeError is the inverse of EncodeError. It returns nil for what is no error of the library.
func DecodeError(err error) error {
	encoded, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range encoded.Details() {
		// A detail that cannot be read is not a refusal.
		value, _ := detail.Value()
		if m, ok := value.(*pb.Refusal); ok {
			return DecodeRefusal(m)
		}
	}
	for known, code := range codes {
		before, after, named := strings.Cut(encoded.Message(), known.Error())
		if named && code == encoded.Code() {
			return fmt.Errorf("%s%w%s", before, known, after)
		}
	}
	if encoded.Code() == connect.CodeInvalidArgument {
		return fmt.Errorf("%w: %s", peersample.ErrInvalidRequest, encoded.Message())
	}
	return nil
}
