package server

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/bubble"
)

func TestNeighboursThatExpireForABusyReaderAreRefusedThoughTheClockIsSetBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const left = 500 * time.Millisecond
		r := newRig(t)
		var step atomic.Int64
		r.client.WallClock = func() time.Time { return time.Now().Round(0).Add(time.Duration(step.Load())) }
		r.fake.hoods <- peersample.Neighbourhood{}
		ctx, cancel := context.WithTimeout(t.Context(), 20*left)
		defer cancel()
		for hood, err := range r.client.Neighbours(ctx, peersample.NeighboursRequest{Count: 1}) {
			if err != nil || errors.Is(hood.Refusal, peersample.ErrCatchingUp) {
				return
			} else if len(hood.Peers) > 0 {
				t.Fatalf("got %+v", hood)
			}
			peers := r.somePeers(t)
			peers[0].Age, peers[0].ExpiresAt = core.Validity-left, time.Now().Add(left)
			r.fake.hoods <- peersample.Neighbourhood{Peers: peers}
			time.Sleep(2 * left)
			step.Store(int64(-time.Minute))
		}
	})
}

// Such a report may have lain in the socket of a frozen machine.
func TestNeighboursThatAreReadAfterTheClockWasSetForwardAreAskedForAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		peers := r.somePeers(t)
		var step atomic.Int64
		r.client.WallClock = func() time.Time { return time.Now().Round(0).Add(time.Duration(step.Load())) }
		r.fake.hoods <- peersample.Neighbourhood{}
		for hood, err := range r.client.Neighbours(t.Context(), peersample.NeighboursRequest{Count: 1}) {
			if check(t, err); len(hood.Peers) > 0 {
				if hood.Peers[0].ID != peers[1].ID || hood.Refusal != nil {
					t.Errorf("got %+v", hood)
				}
				return
			}
			step.Store(int64(time.Minute))
			r.fake.hoods <- peersample.Neighbourhood{Peers: peers}
			go func() {
				for ctx := t.Context(); ctx.Err() == nil; {
					sleep(ctx, 100*time.Millisecond)
					select {
					case r.fake.hoods <- peersample.Neighbourhood{Peers: peers[1:]}:
					default:
					}
				}
			}()
		}
	})
}

func TestAClientThatIsPausedYieldsNoOverdueSingleRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		began := time.Now()
		// No round is received without a look at the wall clock.
		pause := sync.OnceFunc(func() {
			r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
			time.Sleep(fresh.Grace + 100*time.Millisecond)
		})
		r.client.WallClock = func() time.Time {
			if r.fake.drawn() > 0 {
				pause()
			}
			return time.Now()
		}
		for event, err := range r.client.Rounds(t.Context(), twenty, time.Minute) {
			if check(t, err); !errors.Is(event.Refusal, peersample.ErrCutOff) || event.DueAt.Sub(began) < fresh.Grace {
				t.Errorf("a round came %v overdue, from a node that refuses", time.Since(event.DueAt))
			}
			break
		}
	})
}

// stumbling is a user that takes four of its reader's intervals over one round in six, and then catches up.
type stumbling struct{ user }

func (s stumbling) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		drawn := 0
		for event, err := range s.user.StreamInto(ctx, buffer, request) {
			if drawn++; drawn%6 == 3 {
				sleep(ctx, 200*time.Millisecond)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestLongDelaysDoNotAddUpOverBunchesWhenTheWallClocksDiffer(t *testing.T) {
	request := peersample.StreamRequest{Request: twenty, Interval: 50 * time.Millisecond, Ahead: time.Second, Bunch: 2}
	for _, skew := range []time.Duration{-5 * time.Second, 0, 5 * time.Second} {
		bubble.Run(t, skew.String(), func(t *testing.T) {
			r := newRig(t, func(s *service) {
				create := s.users.create
				s.users.create = func() user { return stumbling{create()} }
			})
			r.client.WallClock = func() time.Time { return time.Now().Round(0).Add(skew) }
			var seen uint64
			for event, err := range r.client.Stream(t.Context(), request) {
				check(t, err)
				if seen++; event.Number != seen || event.Refusal != nil {
					t.Fatalf("event %d has the number %d, and the refusal %v", seen, event.Number, event.Refusal)
				} else if seen == 150 {
					return
				}
			}
		})
	}
}
