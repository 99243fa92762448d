package client

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/bubble"
)

func errorOf[T any](_ T, err error) error { return err }

func TestCloseEndsEveryCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// Nothing is accepted, as by a paused daemon.
		paused, err := bubble.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer paused.Close()
		c, ctx := newClient(t, "tcp:"+paused.Addr().String()), t.Context()
		calls := map[string]func() error{
			"Sample":         func() error { return errorOf(c.SampleContext(ctx, farAhead.Request)) },
			"Stream":         func() error { return errorOf(first(c.Stream(ctx, farAhead))) },
			"Poll":           func() error { return errorOf(c.Poll(ctx, quickPolls.PollRequest)) },
			"TakeQueries":    func() error { return errorOf(c.TakeQueries(ctx, nil)) },
			"Status":         func() error { return errorOf(c.Status(ctx)) },
			"Census":         func() error { return errorOf(c.Census(ctx)) },
			"Reload":         func() error { return errorOf(c.Reload(ctx)) },
			"SetReply":       func() error { return c.SetReply(ctx, nil, 0) },
			"SetServing":     func() error { return c.SetServing(ctx, true, 0) },
			"SetStandby":     func() error { return c.SetStandby(ctx, true, 0) },
			"SetMinPrefixes": func() error { return c.SetMinPrefixes(ctx, peersample.Floors{}) },
			"ResetReach":     func() error { return c.ResetReach(ctx) },
			"WaitReady":      func() error { return c.WaitReady(ctx) },
			"Leave":          func() error { return c.Leave(ctx) },
			"Leave's wait":   func() error { return c.sleep(ctx, peersample.LeaveTime) },
			"Polls": func() error {
				for _, err := range c.Polls(ctx, quickPolls) {
					return err
				}
				return nil
			},
		}
		for _, when := range []string{"before", "after"} {
			ended := make(map[string]chan error)
			for name, call := range calls {
				end := make(chan error, 1)
				ended[name] = end
				go func() { end <- call() }()
			}
			time.Sleep(tick)
			c.Close()
			for name, end := range ended {
				select {
				case err := <-end:
					if !errors.Is(err, peersample.ErrClosed) {
						t.Errorf("%s, called %s Close: %v", name, when, err)
					}
				case <-time.After(4 * time.Second):
					t.Fatalf("%s, called %s Close, has not ended", name, when)
				}
			}
		}
	})
}
