package main

import (
	"context"
	"net/netip"
	"sync"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/backing"
)

// bidFarewell tells each peer that the node draws during its leave. The mark on its votes reaches
// only those who had drawn it before, and the rest would miss it as if it had crashed.
func (v *validator) bidFarewell(ctx, stop context.Context) error {
	select {
	case <-stop.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Query: query{kind: sayFarewell}.encode()}}
	schedule.Count = round.Count
	for _, err := range v.sampler.Polls(ctx, schedule) {
		if err != nil {
			return samplerError{err}
		}
	}
	return nil
}

// farewells are the addresses that have said one since the last poll. No answer waits for the ledger.
type farewells struct {
	mu   sync.Mutex
	from map[netip.Addr]bool
}

func (f *farewells) add(ip netip.Addr) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.from == nil {
		f.from = map[netip.Addr]bool{}
	}
	if len(f.from) < backing.MaxRoll {
		f.from[ip] = true
	}
}

func (f *farewells) take() (from map[netip.Addr]bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	from, f.from = f.from, nil
	return from
}
