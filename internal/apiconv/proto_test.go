package apiconv

import (
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestMessagesWithoutGeneratedCodeAreWrittenToo(t *testing.T) {
	if got := overTheWire(t, wrapperspb.String("status")); got.GetValue() != "status" {
		t.Errorf("got %v", got)
	}
}
