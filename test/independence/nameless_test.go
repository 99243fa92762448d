package independence

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// An opener yields the TooSoon of each round of a new stream or schedule.
type opener func(context.Context, *peersample.Client, peersample.Request) iter.Seq2[int, error]

func openStream(ctx context.Context, c *peersample.Client, request peersample.Request) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		c.Stream(ctx, peersample.StreamRequest{Request: request})(func(e peersample.Event, err error) bool {
			return yield(e.TooSoon, errors.Join(err, e.Refusal))
		})
	}
}

func openSchedule(ctx context.Context, c *peersample.Client, request peersample.Request) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		c.Polls(ctx, peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: request}})(func(e peersample.PollEvent, err error) bool {
			return yield(e.TooSoon, errors.Join(err, e.Refusal))
		})
	}
}

// shareTooSoon leaves each stream after so many rounds, and opens the next when its round would have been due.
func shareTooSoon(t *testing.T, open opener, c *peersample.Client, count, rounds int, span time.Duration) float64 {
	t.Helper()
	read, sum := 0, 0
	for began := time.Now(); time.Since(began) < span; {
		next := time.Now().Add(time.Duration(rounds) * peersample.DefaultInterval)
		for tooSoon, err := range open(t.Context(), c, peersample.Request{Count: count}) {
			if err != nil {
				t.Fatal(err)
			}
			if read, sum = read+1, sum+tooSoon; read%rounds == 0 {
				break
			}
		}
		time.Sleep(time.Until(next))
	}
	return float64(sum) / float64(read*count)
}

func TestTheDrawsFollowShortStreamsWithoutAName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, rounds := range []int{2, 3, 4, 7, 12} {
		for way, open := range []opener{openStream, openSchedule} {
			count, peers := 8+random.IntN(18), 60+random.IntN(200)
			t.Run(fmt.Sprintf("way %d with %d rounds of %d among %d", way, rounds, count, peers), func(t *testing.T) {
				harness.AmongPuppets(t, peers, func(t *testing.T, p *harness.Puppets) {
					c := p.NewAnonymousClient()
					shareTooSoon(t, open, c, count, rounds, 30*time.Second)
					if share := shareTooSoon(t, open, c, count, rounds, 40*time.Second); share > 0.001 {
						t.Errorf("%.3f of the samples came too soon", share)
					}
					if draws, samples := p.Status().DrawsPerSecond, 4*count; draws > 2*samples {
						t.Errorf("%d samples a second cost %d draws", samples, draws)
					}
				})
			})
		}
	}
}
