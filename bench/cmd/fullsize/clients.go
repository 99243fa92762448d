//go:build linux

package main

import (
	"cmp"
	"context"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/internal/host/clock"
)

const (
	roundSize  = 20
	roundEvery = 250 * time.Millisecond
	ahead      = time.Second
)

// call asks for count rounds, and returns how long each took.
func call(ctx context.Context, d *world.Daemon, count int) (waits []time.Duration, err error) {
	ticker := time.NewTicker(roundEvery)
	defer ticker.Stop()
	for ; len(waits) < count; <-ticker.C {
		began := clock.Now()
		if _, err := d.SampleContext(ctx, peersample.Request{Count: roundSize}); err != nil {
			return nil, err
		}
		waits = append(waits, clock.Now()-began)
	}
	return waits, nil
}

// stream reads count rounds ahead, as a consensus client should, and returns how long
// after it was sent for each came. The first has also waited for the connection.
func stream(ctx context.Context, d *world.Daemon, count int) (waits []time.Duration, err error) {
	request := peersample.StreamRequest{Request: peersample.Request{Count: roundSize}, Interval: roundEvery, Ahead: ahead}
	for event, err := range d.Stream(ctx, request) {
		if err := cmp.Or(err, event.Refusal); err != nil {
			return nil, err
		}
		if waits = append(waits, ahead-time.Until(event.DueAt)); len(waits) > count {
			break
		}
	}
	return waits[1:], nil
}
