package server

import (
	"context"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/host/missed"
)

// placing is a user that notes which of its reader's rounds each is taken for: the first, the second, and so on.
type placing struct {
	user
	places *sync.Map
}

func (p placing) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		place := 0
		for event, err := range p.user.StreamInto(ctx, buffer, request) {
			place += 1 - missed.Of(ctx).Take()
			if p.places.Store(event.Number, place); !yield(event, err) {
				return
			}
		}
	}
}

// A peer rests for so many of its reader's rounds, so each round must be dealt for the very place in which it is used.
func TestAReaderThatStallsInABunchUsesOnlyRoundsThatWereDealtForTheirPlace(t *testing.T) {
	t.Parallel()
	const interval, ahead, bunch = 50 * time.Millisecond, 300 * time.Millisecond, 6
	for name, stall := range map[string]time.Duration{
		"and misses none": ahead / 2, "and misses some": ahead + 3*interval, "and misses all": ahead + 2*bunch*interval,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			places := new(sync.Map)
			r := newRig(t, func(s *service) {
				create := s.users.create
				s.users.create = func() user { return placing{create(), places} }
			})
			seen, stalls := 0, 0
			for event, err := range r.client.Stream(t.Context(), peersample.StreamRequest{Request: twenty, Interval: interval, Ahead: ahead}) {
				check(t, err)
				seen++
				if place, _ := places.Load(event.Number); place != seen {
					t.Fatalf("round %d was dealt for place %v, and is used in place %d", event.Number, place, seen)
				}
				if _, whole := places.Load(event.Number + bunch - 1); whole {
					if stalls++; stalls == 3 {
						return
					}
					time.Sleep(stall)
				}
				if seen > 600 {
					t.Fatal("a reader that keeps up gets no bunches")
				}
			}
		})
	}
}
