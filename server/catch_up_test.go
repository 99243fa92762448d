package server

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/test/bubble"
)

func TestAQuickLoopOverWhenDueMakesUpForStallsOfItsProcessAndItsDaemon(t *testing.T) {
	const ahead, stalls = 1500 * time.Millisecond, 12
	for _, c := range []struct {
		name string
		// The first stall comes after so long. Each lasts from nine tenths of that to all of it.
		first, own, daemons time.Duration
		loses               bool
	}{
		{"its own", 20 * time.Second, 740 * time.Millisecond, 0, false},
		{"its daemon's", 20 * time.Second, 0, 2950 * time.Millisecond, false},
		{"its daemon's, before it has a stock", 0, 0, 2450 * time.Millisecond, false},
		{"longer ones", 0, 2 * time.Second, 5 * time.Second, true},
		{"a longer one of its own", 0, 1400 * time.Millisecond, 0, true},
		{"a longer one of its daemon's", 0, 0, 4 * time.Second, true},
	} {
		for seed := range uint64(4) {
			bubble.Run(t, fmt.Sprint(c.name, ", seed ", seed), func(t *testing.T) {
				random, halted := rand.New(rand.NewPCG(seed, 92)), make(chan struct{}, 1)
				about := func(d time.Duration) time.Duration { return d - time.Duration(random.Float64()*float64(d)/10) }
				r := newRig(t, wrapping(func(u user) user { return halting{u, halted} }))
				var thaw atomic.Int64
				ctx := clock.Turns(func() func() {
					return func() { time.Sleep(time.Until(time.Unix(0, thaw.Load()))) }
				}).In(t.Context())
				got, last, stalled, stallAt := uint64(0), uint64(0), 0, time.Now().Add(c.first)
				early := func(peersample.Round) {
					if time.Now().Before(stallAt) {
						return
					}
					stallAt = time.Now().Add(about(10 * time.Second))
					thaw.Store(time.Now().Add(about(c.own)).UnixNano())
					halted <- struct{}{}
					time.AfterFunc(about(c.daemons), func() { <-halted })
					stalled++
				}
				end := time.Now().Add(c.first + stalls*10*time.Second)
				for event, err := range peersample.WhenDue(ctx, r.client, peersample.StreamRequest{Request: twenty, Ahead: ahead}, early) {
					check(t, err)
					if late := time.Since(event.DueAt); event.Refusal == nil && late >= peersample.DefaultInterval && (late >= fresh.Grace || time.Since(event.DrawnAt) >= 3250*time.Millisecond) {
						t.Fatalf("round %d came %v late, and %v after its draw", event.Number, late, time.Since(event.DrawnAt))
					}
					if late := time.Since(event.DueAt); c.daemons == 0 && event.Number > last+1 && late >= peersample.DefaultInterval {
						t.Fatalf("round %d came %v late, though the one before it was lost", event.Number, late)
					}
					last = event.Number
					if got++; !c.loses && (event.Number != got || event.TooSoon > 0 || event.Refusal != nil) {
						t.Fatalf("round %d came in place of %d, with %d too soon: %v", event.Number, got, event.TooSoon, event.Refusal)
					}
					if time.Now().After(end) && len(halted) == 0 {
						break
					}
				}
				if stalled < stalls {
					t.Errorf("there were only %d stalls", stalled)
				}
			})
		}
	}
}
