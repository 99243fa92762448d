package main

import (
	"context"
	"time"
)

// maxSilence is how late a sampler may be before it counts as stalled. A daemon that is paused keeps
// its connections open, so no call fails.
const maxSilence = 5 * time.Second

// polled is what the log of halts needs of a poll.
type polled struct {
	at      time.Time
	refusal error
	// counted says that the ledger, and so the disk, is done with it.
	counted bool
}

// reportHalts says what the validator waits for, after each minute without a final block. It goes by
// the clock and calls neither the sampler nor the disk, since either may be what has stalled.
func (v *validator) reportHalts(ctx context.Context) error {
	height, since := v.ledger.Height(), time.Now()
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
		if now := v.ledger.Height(); now != height {
			height, since = now, time.Now()
			v.fetchFault.Store(nil)
		} else if time.Since(since) >= time.Minute {
			since = time.Now()
			awaited, refusal := v.awaits()
			if fault := v.fetchFault.Swap(nil); fault != nil {
				awaited += "; a block has failed to come: " + (*fault).Error()
			}
			v.log.Warn("waiting", "height", height, "for", awaited, "refusal", refusal)
		}
	}
}

func (v *validator) awaits() (awaited string, refusal error) {
	switch last := v.polled.Load(); {
	case last != nil && time.Since(last.at) < maxSilence:
		return v.ledger.Awaits(), last.refusal
	case last != nil && !last.counted:
		return "its disk", nil
	default:
		return "the sampler, which gives neither polls nor refusals", nil
	}
}
