package daemon

import (
	"context"
	"errors"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// mendText makes every text of a reply valid UTF-8, without which Protocol Buffers
// refuse the whole reply. Routers, resolvers and file names promise no such thing.
func mendText(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		reply, err := next(ctx, request)
		if err != nil {
			return nil, mendError(err)
		}
		switch m := reply.Any().(type) {
		case *pb.SampleResponse, *pb.PollResponse, *pb.TakeQueriesResponse:
			// These are the hot paths, and the daemon writes all of their text.
		case proto.Message:
			err = protorange.Range(m.ProtoReflect(), mendValue)
		}
		return reply, err
	}
}

func validText(text string) string { return strings.ToValidUTF8(text, string(utf8.RuneError)) }

func mendError(err error) error {
	coded, ok := errors.AsType[*connect.Error](err)
	if !ok || utf8.ValidString(coded.Message()) {
		return err
	}
	return connect.NewError(coded.Code(), errors.New(validText(coded.Message())))
}

// mendValue mends the value at the end of a path. The API's maps hold only numbers.
func mendValue(path protopath.Values) error {
	last := path.Index(-1)
	text, ok := last.Value.Interface().(string)
	if !ok || utf8.ValidString(text) {
		return nil
	}
	parent, mended := path.Index(-2).Value, protoreflect.ValueOfString(validText(text))
	if last.Step.Kind() == protopath.ListIndexStep {
		parent.List().Set(last.Step.ListIndex(), mended)
	} else {
		parent.Message().Set(last.Step.FieldDescriptor(), mended)
	}
	return nil
}
