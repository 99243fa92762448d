package apiconv

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessellate/peersample"
)

func TestMessagesWithoutGeneratedCodeAreWrittenToo(t *testing.T) {
	if got := overTheWire(t, wrapperspb.String("status")); got.GetValue() != "status" {
		t.Errorf("got %v", got)
	}
}

// Connect reuses its buffer as soon as a message has been read.
func TestRoundsOutliveTheBytesTheyCameIn(t *testing.T) {
	for _, want := range []proto.Message{EncodeRound(someRound()), new(Encoder).Event(peersample.Event{Number: 1, Round: someRound()})} {
		data, err := proto.Marshal(want)
		if err != nil {
			t.Fatal(err)
		}
		got := want.ProtoReflect().New().Interface()
		err = Proto{}.Unmarshal(data, got)
		clear(data)
		if err != nil || !proto.Equal(got, want) {
			t.Errorf("got %v, %v\nwant %v", got, err, want)
		}
	}
}
