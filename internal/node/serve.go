package node

import (
	"context"
	"fmt"

	"github.com/tessellate/peersample/internal/protocol/core"
)

// Deal passes a round to use, which must be quick and keep no pointer into it.
func (n *Node) Deal(request core.Request, use func(round core.Round, now core.Instant)) error {
	now := n.enter()
	defer n.mu.Unlock()
	if n.closed {
		return ErrClosed
	}
	n.pacer.noteRound(now)
	round, err := n.core.Sample(now, request, n.dealt)
	if err != nil {
		return err
	}
	n.dealt = round.Peers
	use(round, now)
	return nil
}

// WaitReady returns nil once the node serves. If ctx ends first, the error wraps
// both ctx's error and the refusal.
func (n *Node) WaitReady(ctx context.Context) error {
	now := n.enter()
	n.noteServing(now)
	ready, serving, closed := n.ready, n.serving, n.closed
	n.mu.Unlock()
	switch {
	case closed:
		return ErrClosed
	case serving:
		return nil
	}
	select {
	case <-ready:
		return nil
	case <-n.done.Done():
		return ErrClosed
	case <-ctx.Done():
		if refusal := n.Status().Refusal; refusal != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), refusal)
		}
		return nil
	}
}

// noteServing keeps n.ready in step with the core. The caller holds mu.
func (n *Node) noteServing(now core.Instant) {
	if n.core.Serving(now) == n.serving {
		return
	}
	n.serving = !n.serving
	if n.serving {
		close(n.ready)
		n.disk.worthy.Store(true)
	} else {
		n.ready = make(chan struct{})
	}
	n.changed.raise()
}
