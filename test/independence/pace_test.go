package independence

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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
		p.Locked(func() {
			p.Lag = func(at prefix.Host) time.Duration {
				if slices.Contains(p.Hosts[385:], at) {
					return time.Hour
				}
				return 0
			}
		})
		time.Sleep(time.Minute)
		check(true)
	})
}

func first[Event any](events func(func(Event, error) bool)) (Event, error) {
	for event, err := range events {
		return event, err
	}
	return *new(Event), errors.New("no event")
}

func second[T any](_ T, err error) error { return err }
