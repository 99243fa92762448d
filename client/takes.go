package client

import (
	"context"
	"math/rand/v2"
	"sync"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// takes numbers the calls of TakeQueries, so that SetReply can tell the daemon for which of them nobody waits any more.
type takes struct {
	caller uint64

	mu   sync.Mutex
	last uint64
	// open has the Err of each call's context. A call that is cancelled is over before it has returned.
	open map[uint64]func() error
}

func newTakes() *takes { return &takes{caller: rand.Uint64(), open: map[uint64]func() error{}} }

func (t *takes) begin(ctx context.Context) (_ *pb.CallID, end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	number := t.last
	t.open[number] = ctx.Err
	return &pb.CallID{Caller: t.caller, Number: number}, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.open, number)
	}
}

// over returns the call up to which all are over, or nil.
func (t *takes) over() *pb.CallID {
	t.mu.Lock()
	defer t.mu.Unlock()
	upTo := t.last
	for number, ended := range t.open {
		if ended() == nil {
			upTo = min(upTo, number-1)
		}
	}
	if upTo == 0 {
		return nil
	}
	return &pb.CallID{Caller: t.caller, Number: upTo}
}
