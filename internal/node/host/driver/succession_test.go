package driver

import (
	"context"
	"runtime"
	"testing"
	"weak"
)

func TestAClientKeepsNothingOfAStreamThatHasEnded(t *testing.T) {
	type key struct{}
	var streams Succession
	buffer := new([1 << 16]byte)
	kept := weak.Make(buffer)
	ctx, end := context.WithCancel(context.WithValue(t.Context(), key{}, buffer))
	user := streams.Take(ctx, new(User))
	end()
	if runtime.GC(); kept.Value() != nil {
		t.Error("what the stream's context refers to is still in memory")
	}
	if streams.Take(t.Context(), new(User)) != user {
		t.Error("the next stream does not carry on from it")
	}
}
