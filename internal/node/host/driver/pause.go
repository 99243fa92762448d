package driver

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// A frozen machine's steady clock can leave out the time that it stood still. Its date may then be set forward, as
// it also is when it was merely wrong. That moves no clock here. The core adds it to ages, or asks its peers whether time was lost.

// pauses follows the signs of a pause. The driver's mu guards it, but for suspected.
type pauses struct {
	// gains sums the date's steps forward. The core has been told of them up to seen.
	gains func() time.Duration
	seen  time.Duration
	// signAt is when the date last gained, or peers' clocks showed a pause.
	signAt core.Instant
	// suspected has the loop give the sampler its next step at once.
	suspected atomic.Bool
	// settled, unless it is nil, is closed when the core is no longer in doubt.
	settled chan struct{}
}

// WatchDate has the driver take a step forward of the date for a sign of a pause. It must come before Run.
func (d *Driver) WatchDate(wall func() time.Time) { d.pauses.gains = clock.Gains(d.Now, wall) }

func (p *pauses) init() {
	p.gains, p.signAt = func() time.Duration { return 0 }, math.MinInt64
}

// lookAtDate comes before every use of the core. The caller holds mu.
func (d *Driver) lookAtDate(now core.Instant) {
	p := &d.pauses
	gains := p.gains()
	if gains == p.seen {
		return
	}
	d.core.DateStepped(now, gains-p.seen)
	p.seen, p.signAt = gains, now
	p.suspected.Store(true)
	d.aligner.sleeper.Wake()
}

// noteDoubt ends the waits of AwaitVerdict, if it is time. The caller holds mu.
func (d *Driver) noteDoubt() {
	if p := &d.pauses; p.settled != nil && !d.core.Doubting() {
		close(p.settled)
		p.settled = nil
	}
}

// AwaitVerdict returns once the core knows whether a sign of a pause was true, which takes about a round trip.
// It would refuse until then. Nearly always there is no such sign.
func (d *Driver) AwaitVerdict(ctx context.Context) error {
	var settled chan struct{}
	d.Do(func(c *core.Core, _ core.Instant) {
		if c.Doubting() && d.pauses.settled == nil {
			d.pauses.settled = make(chan struct{})
		}
		settled = d.pauses.settled
	})
	if settled == nil {
		return nil
	}
	return d.Await(ctx, settled)
}

// Uncounted returns how much time since an instant the clock may have left out. Only functions that Do runs may call it.
func (d *Driver) Uncounted(since core.Instant) time.Duration { return d.core.Uncounted(since) }

// LastSign returns when there last was a sign of a pause. If that changes during a poll, its votes may be stale.
func (d *Driver) LastSign() (at core.Instant) {
	d.Do(func(*core.Core, core.Instant) { at = d.pauses.signAt })
	return at
}
