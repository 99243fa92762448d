package apiconv

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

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
	peersample.ErrReplyStands:    connect.CodeFailedPrecondition,
	peersample.ErrFileDoubtful:   connect.CodeOutOfRange,
	peersample.ErrExpired:        connect.CodeUnavailable,
	peersample.ErrOverloaded:     connect.CodeResourceExhausted,
	peersample.ErrTooManyPolls:   connect.CodeResourceExhausted,
}

// EncodeRefusal returns the message for a refusal, or nil for nil.
func EncodeRefusal(r *peersample.Refusal) *pb.Refusal {
	if r == nil {
		return nil
	}
	m := &pb.Refusal{Message: r.Error(), Have: int32(r.Have), Need: int32(r.Need), Pace: int32(r.Pace)}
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
	return &peersample.Refusal{Reason: reason, Have: int(m.GetHave()), Need: int(m.GetNeed()), Pace: int(m.GetPace())}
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
	refusal, _ := errors.AsType[*peersample.Refusal](err)
	return withDetail(encoded, EncodeRefusal(refusal))
}

// withDetail adds one, unless it is nil.
func withDetail(err *connect.Error, m proto.Message) *connect.Error {
	if m.ProtoReflect().IsValid() {
		detail, _ := connect.NewErrorDetail(m) // its text is our own, so it can be marshalled
		err.AddDetail(detail)
	}
	return err
}

// detailIn returns the detail of a type, or nil.
func detailIn[M proto.Message](err *connect.Error) (none M) {
	for _, detail := range err.Details() {
		// A detail that cannot be read is of no type.
		value, _ := detail.Value()
		if m, ok := value.(M); ok {
			return m
		}
	}
	return none
}

// EncodeStale returns the error for a change that names another revision than the present one.
func EncodeStale(present uint64) error {
	// Clients of release 0.8 read the last word.
	err := fmt.Errorf("stale_revision: the change was not made; call again with ifRevision %d", present)
	return withDetail(connect.NewError(connect.CodeAborted, err), &pb.StaleRevision{Revision: present})
}

// DecodeStale is the inverse of EncodeStale.
func DecodeStale(err error) (present uint64, stale bool) {
	encoded, ok := errors.AsType[*connect.Error](err)
	if !ok || encoded.Code() != connect.CodeAborted {
		return 0, false
	}
	if detail := detailIn[*pb.StaleRevision](encoded); detail != nil {
		return detail.GetRevision(), true
	}
	// A daemon of release 0.8 gives only the text.
	text := encoded.Message()
	present, err = strconv.ParseUint(text[strings.LastIndexByte(text, ' ')+1:], 10, 64)
	return present, err == nil
}

// EncodeFailure returns the message with which a pipe carries an API error.
func EncodeFailure(err *connect.Error) *pb.Failure {
	return &pb.Failure{Code: err.Code().String(), Message: err.Message(), Refusal: detailIn[*pb.Refusal](err), Stale: detailIn[*pb.StaleRevision](err)}
}

// DecodeFailure is the inverse of EncodeFailure.
func DecodeFailure(m *pb.Failure) error {
	code := connect.CodeUnknown
	_ = code.UnmarshalText([]byte(m.GetCode())) // or else it stays unknown
	return withDetail(withDetail(connect.NewWireError(code, errors.New(m.GetMessage())), m.GetRefusal()), m.GetStale())
}

// wrapping returns an error with this text that wraps the known one, or nil if the text does not name that.
func wrapping(text string, known error) error {
	before, after, named := strings.Cut(text, known.Error())
	switch {
	case !named:
		return nil
	case before == "" && after == "":
		return known
	}
	return fmt.Errorf("%s%w%s", before, known, after)
}

// DecodeError is the inverse of EncodeError. It returns nil for what is no error of the library.
func DecodeError(err error) error {
	encoded, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	if refusal := detailIn[*pb.Refusal](encoded); refusal != nil {
		return DecodeRefusal(refusal)
	}
	for known, code := range codes {
		if named := wrapping(encoded.Message(), known); named != nil && code == encoded.Code() {
			return named
		}
	}
	if encoded.Code() == connect.CodeInvalidArgument {
		return fmt.Errorf("%w: %s", peersample.ErrInvalidRequest, encoded.Message())
	}
	return nil
}
