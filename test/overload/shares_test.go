package overload

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func TestAClientsSchedulesShareItsPollsEvenly(t *testing.T) {
	for _, interval := range []time.Duration{peersample.DefaultInterval, 50 * time.Millisecond, 110 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				p.PacketCost.Store(int64(time.Millisecond))
				var polls [2]atomic.Int64
				for i, interval := range []time.Duration{peersample.DefaultInterval, interval} {
					schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 200}}, Interval: interval}
					p.Background(func(ctx context.Context) {
						for event, err := range p.Polls(ctx, schedule) {
							if err == nil && event.Refusal == nil {
								polls[i].Add(1)
							}
						}
					})
					time.Sleep(70 * time.Millisecond)
				}
				time.Sleep(10 * time.Second)
				polls[0].Store(0)
				polls[1].Store(0)
				time.Sleep(40 * time.Second)
				if a, b := polls[0].Load(), polls[1].Load(); min(a, b) <= max(a, b)*2/3 || a > 120 {
					t.Errorf("they got %d and %d polls", a, b)
				}
			})
		})
	}
}

func TestEverNewNamelessSchedulesHaveOneShare(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		p.PacketCost.Store(int64(time.Millisecond))
		var polls [2]atomic.Int64
		for i, c := range []*peersample.Client{p.NewClient(), p.NewAnonymousClient()} {
			schedule := peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 200}}, Interval: 110 * time.Millisecond}
			p.Background(func(ctx context.Context) {
				for ctx.Err() == nil {
					for event, err := range c.Polls(ctx, schedule) {
						if err != nil {
							return
						}
						if event.Refusal == nil {
							if polls[i].Add(1); i == 1 {
								break
							}
						}
					}
				}
			})
			time.Sleep(70 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		if steady, nameless := polls[0].Load(), polls[1].Load(); steady <= nameless*2/3 {
			t.Errorf("they got %d polls, and a steady schedule %d", nameless, steady)
		}
	})
}
