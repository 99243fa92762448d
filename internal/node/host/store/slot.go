package store

import (
	"context"
	"errors"
)

// errSlow is why the node stops waiting for its disk.
var errSlow = errors.New("the disk takes too long to write")

// slot is the right to write one file. A call to the disk can't be interrupted, so it holds
// the slot until it returns, and those who wait for it can give up.
type slot struct {
	name string
	held chan struct{}
}

func newSlot(name string) slot { return slot{name, make(chan struct{}, 1)} }

func (s slot) take(ctx context.Context) error {
	select {
	case s.held <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s slot) release() { <-s.held }

// run does work in the slot, and waits for it until ctx ends.
func (s slot) run(ctx context.Context, work func() error) error {
	if err := s.take(ctx); err != nil {
		return err
	}
	return wait(ctx, start(func() error {
		defer s.release()
		return work()
	}))
}

// start does work in the background. The channel gives its result once, and is then closed.
func start(work func() error) <-chan error {
	done := make(chan error, 1)
	go func() {
		defer close(done)
		done <- work()
	}()
	return done
}

func wait(ctx context.Context, done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
