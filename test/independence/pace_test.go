package independence

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

func TestEveryMethodStatesItsPaceAndUnderTheFloorOnlyASlowOneIsRefused(t *testing.T) {
	harness.AmongPuppets(t, 500, func(t *testing.T, p *harness.Puppets) {
		poll := func(r peersample.Request) peersample.PollRequest { return peersample.PollRequest{Request: r} }
		// Each makes one request. Only streams and schedules have an interval.
		methods := map[string]func(peersample.Request, time.Duration) error{
			"Sample": func(r peersample.Request, _ time.Duration) error { return second(p.SampleRound(r)) },
			"Poll":   func(r peersample.Request, _ time.Duration) error { return second(p.Poll(t.Context(), poll(r))) },
			"Votes":  func(r peersample.Request, _ time.Duration) error { return second(first(p.Votes(t.Context(), poll(r)))) },
			"Stream": func(r peersample.Request, interval time.Duration) error {
				event, err := first(p.Stream(t.Context(), peersample.StreamRequest{Request: r, Interval: interval}))
				return errors.Join(err, event.Refusal)
			},
			"Polls": func(r peersample.Request, interval time.Duration) error {
				event, err := first(p.Polls(t.Context(), peersample.PollSchedule{PollRequest: poll(r), Interval: interval}))
				return errors.Join(err, event.Refusal)
			},
		}
		check := func(pressed bool) {
			for name, ask := range methods {
				timed := name == "Stream" || name == "Polls"
				for _, c := range []struct {
					pace     int
					interval time.Duration
					slow     bool
				}{{0, 0, false}, {80, 0, false}, {20, 0, true}, {0, time.Second, timed}, {80, time.Hour, timed}} {
					err := ask(peersample.Request{Count: 20, Pace: c.pace}, c.interval)
					refusal, refused := errors.AsType[*peersample.Refusal](err)
					if refused != (pressed && c.slow) || refused && refusal.Pace <= 20 || !refused && err != nil {
						t.Errorf("pressed %v, %s, %+v: %v", pressed, name, c, err)
					}
				}
			}
		}
		check(false)
		press(p)
		check(true)
	})
}

// WhenDue asks only whether its node serves, which one that has begun to refuse slow callers does.
func TestWhenDueYieldsAHeldRoundAfterItsNodeHasBegunToRefuseItsPace(t *testing.T) {
	harness.AmongPuppets(t, 500, func(t *testing.T, p *harness.Puppets) {
		time.AfterFunc(time.Millisecond, func() { _ = p.SetMinPrefixes(peersample.Floors{All: 520}) }) // the refusal shows whether it has worked
		request := peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: 5 * time.Second, Ahead: peersample.MaxAhead}
		event, err := first(peersample.WhenDue(t.Context(), p.Node, request, nil))
		harness.WantNoError(t, err)
		_, err = p.SampleRound(peersample.Request{Count: 20, Pace: 4})
		knownbug.Shows(t, "when-due-misses-refusal", event.Refusal == nil && err != nil, "it yields a round, and a call at its pace gets %v", err)
	})
}

// press hides 23% of 500 puppets.
func press(p *harness.Puppets) {
	p.Locked(func() {
		p.Lag = func(at prefix.Host) time.Duration {
			if slices.Contains(p.Hosts[385:], at) {
				return time.Hour
			}
			return 0
		}
	})
	time.Sleep(time.Minute)
}

// Overloaded peers ration a node to 80 queries a second, which four schedules share.
func TestUnderTheFloorARationedScheduleHasThePaceOfItsRation(t *testing.T) {
	harness.AmongPuppets(t, 500, func(t *testing.T, p *harness.Puppets) {
		press(p)
		var tooSlow atomic.Int64
		for range 4 {
			p.Background(func(ctx context.Context) {
				for event, err := range p.NewClient().Polls(ctx, peersample.PollSchedule{PollRequest: harness.AskTwenty}) {
					if refusal, refused := errors.AsType[*peersample.Refusal](cmp.Or(err, event.Refusal)); refused && refusal.Pace > 0 {
						tooSlow.Add(1)
					}
				}
			})
		}
		if time.Sleep(20 * time.Second); tooSlow.Load() > 0 {
			t.Fatal("a schedule is too slow without a ration")
		}
		p.Locked(func() { p.VoteFlags = wire.Overloaded })
		if time.Sleep(time.Minute); tooSlow.Load() == 0 {
			t.Error("no schedule is too slow")
		}
	})
}

func first[Event any](events func(func(Event, error) bool)) (Event, error) {
	for event, err := range events {
		return event, err
	}
	return *new(Event), errors.New("no event")
}

func second[T any](_ T, err error) error { return err }
