package uplink

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/harness"
)

// stallOften has the node stand still for a third of the time, for up to longest at once, as on an overloaded machine.
func stallOften(p *harness.Puppets, longest time.Duration) {
	p.Background(func(ctx context.Context) {
		for ctx.Err() == nil {
			var runs, stands int64
			p.Locked(func() { runs, stands = p.Random.Int64N(int64(2*longest)), p.Random.Int64N(int64(longest)) })
			p.Stall.Store(stands)
			time.Sleep(time.Duration(stands + runs))
		}
	})
}

// stallEvery has the node stand still once in each period, as under a quota of processor time.
func stallEvery(p *harness.Puppets, period, stands time.Duration) {
	p.Background(func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(period) {
			p.Stall.Store(int64(stands))
		}
	})
}

func TestALinkThatIsTooThinIsFoundFullThoughTheNodeStalls(t *testing.T) {
	wantAtMost(t, "percent of the votes that fit are missing", limits{runs: 6, mean: 50, worst: 70}, 24, func(p *harness.Puppets) float64 {
		behind(p, &modem{bitsPerSecond: 0.6e6, queue: time.Second})
		stallOften(p, 250*time.Millisecond)
		time.Sleep(30 * time.Second)
		const fits = 0.6
		return 100 * (1 - p.ShareIn(time.Minute)/fits)
	})
}

func TestALinkThatIsTooThinIsFoundFullThoughEveryTrialMeetsAStall(t *testing.T) {
	for _, c := range []struct {
		fits           float64
		period, stands time.Duration
	}{{0.4, 300 * time.Millisecond, 130 * time.Millisecond}, {0.6, 450 * time.Millisecond, 200 * time.Millisecond}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
				behind(p, &modem{bitsPerSecond: c.fits * 1e6, queue: time.Second})
				stallEvery(p, c.period, c.stands)
				time.Sleep(30 * time.Second)
				if used := p.ShareIn(time.Minute) / c.fits; used < 0.25 {
					t.Errorf("%.0f%% of the votes that fit come in time", 100*used)
				}
			})
		})
	}
}
