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

// placing is a user that notes the earliest of its reader's rounds that each is taken for: the first, the second, and so on.
type placing struct {
	user
	places *sync.Map
}

func (p placing) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		place := 0
		for event, err := range p.user.StreamInto(ctx, buffer, request) {
			dropped, open := missed.Of(ctx).Report()
			place += 1 - dropped
			if p.places.Store(event.Number, place-open); !yield(event, err) {
				return
			}
		}
	}
}

// A peer rests for so many of its reader's rounds, so no round may be used in an earlier place than it was dealt for. Nor may it provide for over a bunch.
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
				if place, _ := places.Load(event.Number); place.(int) > seen || place.(int) <= seen-bunch {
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

func TestAClientThatIsPausedInABunchYieldsNoneOfItsOverdueRounds(t *testing.T) {
	t.Parallel()
	const interval, ahead, bunch = 50 * time.Millisecond, 300 * time.Millisecond, 6
	r := newRig(t)
	// No round is received without a look at the wall clock, so holding that pauses the client.
	var running sync.Mutex
	seen, paused := 0, false
	r.client.WallClock = func() time.Time {
		running.Lock()
		defer running.Unlock()
		if paused { // it resumes slowly, so that the loop sees each round before the next overtakes it
			time.Sleep(5 * time.Millisecond)
		}
		return time.Now()
	}
	for event, err := range r.client.Stream(t.Context(), peersample.StreamRequest{Request: twenty, Interval: interval, Ahead: ahead}) {
		check(t, err)
		switch seen++; {
		case event.Refusal != nil:
			return
		case paused:
			t.Fatalf("round %d came %v overdue, from a node that refuses", event.Number, time.Since(event.DueAt))
		case event.Number%bunch == 1 && r.fake.drawn() >= seen+bunch-1:
			running.Lock()
			paused = true
			r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
			time.Sleep(ahead + 2*bunch*interval)
			running.Unlock()
		case seen > 600:
			t.Fatal("a reader that keeps up gets no bunches")
		}
	}
}

// dawdling is a user that takes so long over the first round of each bunch.
type dawdling struct {
	user
	delay time.Duration
}

func (d dawdling) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for event, err := range d.user.StreamInto(ctx, buffer, request) {
			if request.Early(event.Number) == 0 {
				sleep(ctx, d.delay)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestShortDelaysDoNotAddUpOverBunchesWhenTheWallClocksDiffer(t *testing.T) {
	t.Parallel()
	request := peersample.StreamRequest{Request: twenty, Interval: 50 * time.Millisecond, Ahead: time.Second, Bunch: 2}
	for _, skew := range []time.Duration{-5 * time.Second, 5 * time.Second} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, func(s *service) {
				create := s.users.create
				s.users.create = func() user { return dawdling{create(), request.Interval / 2} }
			})
			r.client.WallClock = func() time.Time { return time.Now().Round(0).Add(skew) }
			var seen uint64
			for event, err := range r.client.Stream(t.Context(), request) {
				check(t, err)
				if seen++; event.Number != seen || event.Refusal != nil {
					t.Fatalf("event %d has the number %d, and the refusal %v", seen, event.Number, event.Refusal)
				}
				if seen == 100 { // by now the delays come to more than the look-ahead
					return
				}
			}
		})
	}
}
