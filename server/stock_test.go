package server

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/internal/node/host/missed"
	"github.com/tessellate/peersample/test/bubble"
)

// placing is a user that gives in each round's Reach the earliest of its reader's rounds that it is taken for: the first, the second, and so on.
type placing struct{ user }

func (p placing) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		place := 0
		for event, err := range p.user.StreamInto(ctx, buffer, request) {
			place += 1 - missed.Of(ctx).Take()
			if event.Reach = float64(place - request.Open); !yield(event, err) {
				return
			}
		}
	}
}

func wrapping(wrap func(user) user) func(*service) {
	return func(s *service) {
		create := s.users.create
		s.users.create = func() user { return wrap(create()) }
	}
}

// A peer rests for so many of its reader's rounds, so a round that is used in an earlier place than it was dealt for must say so.
func TestAReaderThatStallsIsToldOfEachRoundThatWasDealtForALaterPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const interval, ahead, stock = 50 * time.Millisecond, 300 * time.Millisecond, 6
		request := peersample.StreamRequest{Request: twenty, Interval: interval, Ahead: ahead}
		var readers sync.WaitGroup
		defer readers.Wait()
		for _, stall := range []time.Duration{ahead / 2, ahead + 3*interval, ahead + fresh.Grace + 2*interval, ahead + 2*fresh.Grace} {
			for _, whenDue := range []bool{false, true} {
				r := newRig(t, wrapping(func(u user) user { return placing{u} }))
				events, held := r.client.Stream(t.Context(), request), 0
				if whenDue {
					events, held = peersample.WhenDue(t.Context(), r.client, request, nil), int(ahead/interval)
				}
				readers.Go(func() {
					seen, stalledAt, marked := 0, 0, 0
					for event, err := range events {
						if seen++; err != nil || seen > 600 {
							t.Errorf("after %d rounds the reader has no stock: %v", seen, err)
							return
						}
						if event.TooSoon > 0 {
							marked++
						} else if int(event.Reach) > seen {
							t.Errorf("a stall of %v: round %d was dealt for place %v, and is used in place %d", stall, event.Number, event.Reach, seen)
						}
						if stalledAt == 0 && r.fake.drawn() >= seen+held+stock {
							stalledAt = seen
							time.Sleep(stall)
						} else if stalledAt > 0 && seen == stalledAt+30 {
							break
						}
					}
					if marked > 2*stock || marked > 0 && stall < ahead {
						t.Errorf("a stall of %v has marked %d rounds", stall, marked)
					}
				})
			}
		}
	})
}

func TestAClientThatIsPausedYieldsNoneOfItsOverdueRounds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const interval, ahead, stock = 50 * time.Millisecond, 300 * time.Millisecond, 4
		r := newRig(t)
		// No round is handed over without a look at the wall clock, so holding that pauses the client.
		var pause atomic.Bool
		r.client.WallClock = func() time.Time {
			if pause.Swap(false) {
				r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
				time.Sleep(ahead + 3*stock*interval + fresh.Grace)
			}
			return time.Now()
		}
		seen, paused := 0, false
		for event, err := range r.client.Stream(t.Context(), peersample.StreamRequest{Request: twenty, Interval: interval, Ahead: ahead}) {
			check(t, err)
			switch seen++; {
			case event.Refusal != nil:
				return
			case paused:
				t.Fatalf("round %d came %v after its draw, from a node that refuses", event.Number, time.Since(event.DrawnAt))
			case r.fake.drawn() >= seen+stock:
				paused = true
				pause.Store(true)
			case seen > 600:
				t.Fatal("a reader that keeps up gets no stock")
			}
		}
	})
}

// halting is a user that draws nothing while its channel is full.
type halting struct {
	user
	halted chan struct{}
}

func (h halting) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for event, err := range h.user.StreamInto(ctx, buffer, request) {
			h.halted <- struct{}{}
			if <-h.halted; !yield(event, err) {
				return
			}
		}
	}
}

func TestAStockOutlastsAStallOfTheDaemonWhateverTheLookAheadButNotARefusal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stall = 1200 * time.Millisecond
		halted := make(chan struct{}, 1)
		r := newRig(t, wrapping(func(u user) user { return halting{u, halted} }))
		seen, stalledAt, refusedAt := 0, 0, time.Time{}
		for event, err := range r.client.Rounds(t.Context(), twenty, 0) {
			check(t, err)
			if seen++; event.Refusal != nil && !refusedAt.IsZero() {
				if r.fake.drawn() < seen+3 {
					t.Error("the refusal has waited behind the stock")
				}
				return
			}
			if event.Number != uint64(seen) || event.TooSoon > 0 || event.Refusal != nil || event.DueAt.Sub(event.DrawnAt) > peersample.MaxAhead {
				t.Fatalf("in place of round %d came %+v", seen, event)
			}
			switch {
			case stalledAt == 0 && seen >= 64:
				stalledAt = seen
				halted <- struct{}{}
				time.AfterFunc(stall, func() { <-halted })
			case stalledAt > 0 && seen == stalledAt+8:
				refusedAt = time.Now()
				r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
			case !refusedAt.IsZero() && seen > stalledAt+8+4:
				t.Fatalf("round %d came %v after the node began to refuse", seen, time.Since(refusedAt))
			}
		}
	})
}

// dawdling is a user that takes so long over every second round.
type dawdling struct {
	user
	delay time.Duration
}

func (d dawdling) StreamInto(ctx context.Context, buffer []peersample.Peer, request peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		drawn := 0
		for event, err := range d.user.StreamInto(ctx, buffer, request) {
			if drawn++; drawn%2 == 1 {
				sleep(ctx, d.delay)
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestShortDelaysDoNotAddUpOverBunchesWhenTheWallClocksDiffer(t *testing.T) {
	request := peersample.StreamRequest{Request: twenty, Interval: 50 * time.Millisecond, Ahead: time.Second, Bunch: 2}
	for _, skew := range []time.Duration{-5 * time.Second, 5 * time.Second} {
		bubble.Run(t, skew.String(), func(t *testing.T) {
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
