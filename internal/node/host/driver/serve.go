package driver

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// Deal passes a round to use, which must be quick and keep no pointer into it.
func (d *Driver) Deal(request Request, use func(round core.Round, now core.Instant)) error {
	now := d.lock()
	defer d.mu.Unlock()
	if d.closed {
		return ErrClosed
	}
	d.aligner.noteRound(now)
	d.miss(request.User, request.Missed)
	round, err := d.deal(now, request)
	if err != nil {
		return err
	}
	use(round, now)
	return nil
}

// WaitReady returns nil once the node serves. If ctx ends first, the error wraps
// both ctx's error and the refusal.
func (d *Driver) WaitReady(ctx context.Context) error {
	now := d.lock()
	d.noteServing(now)
	ready, serving, closed := d.ready, d.serving, d.closed
	d.mu.Unlock()
	switch {
	case closed:
		return ErrClosed
	case serving:
		return nil
	}
	err := d.Await(ctx, ready)
	if err == nil || errors.Is(err, ErrClosed) {
		return err
	}
	var refusal *core.Refusal
	d.Do(func(c *core.Core, now core.Instant) { refusal = c.Status(now).Refusal })
	if refusal != nil {
		return fmt.Errorf("%w: %w", err, refusal)
	}
	return nil
}

// noteServing keeps d.ready in step with the core. The caller holds mu.
func (d *Driver) noteServing(now core.Instant) {
	if d.core.Serving(now) == d.serving {
		return
	}
	d.serving = !d.serving
	if d.serving {
		close(d.ready)
	} else {
		d.ready = make(chan struct{})
	}
}

// Serving reports whether the core served when it was last looked at. Only functions that Do runs may call it.
func (d *Driver) Serving() bool { return d.serving }
