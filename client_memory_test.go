package peersample

import (
	"context"
	"runtime"
	"testing"
	"weak"

	"github.com/tessellate/peersample/internal/host/driver"
)

func TestAClientKeepsNothingOfAStreamThatHasEnded(t *testing.T) {
	type key struct{}
	var streams succession
	buffer := new([1 << 16]byte)
	kept := weak.Make(buffer)
	ctx, end := context.WithCancel(context.WithValue(t.Context(), key{}, buffer))
	user := streams.take(ctx, new(driver.User))
	end()
	if runtime.GC(); kept.Value() != nil {
		t.Error("what the stream's context refers to is still in memory")
	}
	if streams.take(t.Context(), new(driver.User)) != user {
		t.Error("the next stream does not carry on from it")
	}
}
