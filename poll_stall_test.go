package peersample

import (
	"context"
	"testing"
	"time"
)

// stallOften has the node stand still for a third of the time, for up to longest at once, as on an overloaded machine.
func (p *puppets) stallOften(longest time.Duration) {
	p.background(func(ctx context.Context) {
		for ctx.Err() == nil {
			var runs, stands int64
			p.locked(func() { runs, stands = p.random.Int64N(int64(2*longest)), p.random.Int64N(int64(longest)) })
			p.stall.Store(stands)
			time.Sleep(time.Duration(stands + runs))
		}
	})
}

func TestALinkThatIsTooThinIsFoundFullThoughTheNodeStalls(t *testing.T) {
	amongPuppets(t, 24, func(t *testing.T, p *puppets) {
		p.behind(&modem{bitsPerSecond: 0.6e6, queue: time.Second})
		p.stallOften(250 * time.Millisecond)
		time.Sleep(30 * time.Second)
		const fits = 0.6
		if used := p.shareIn(time.Minute) / fits; used < 0.45 {
			t.Errorf("%.0f%% of the votes that fit come in time", 100*used)
		}
	})
}
