package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// ConfirmTime is how long an operator's change waits for the disk.
const ConfirmTime = 4 * time.Second

// ErrNotSaved is wrapped by the error for a change that was not made, since the disk did not take it.
var ErrNotSaved = errors.New("nothing has changed, since the node cannot save its state, but a restart may yet bring the change")

// ConfirmFiles saves the files that plan returns, and then calls apply. After an error from plan nothing is
// written. After any other the node saves what it has, as soon as the disk lets it.
func (sv *Saver) ConfirmFiles(ctx context.Context, plan func() (NetworkFiles, error), apply func() error) error {
	return sv.confirm(ctx, sv.network, func() ([][]byte, error) {
		files, err := plan()
		sv.twice = sv.twice && err != nil
		return networkParts(files), err
	}, apply)
}

// ConfirmMemory is ConfirmFiles for an edit of the memory.
func (sv *Saver) ConfirmMemory(ctx context.Context, edit func(*Memory), apply func() error) error {
	return sv.confirm(ctx, sv.memory, func() ([][]byte, error) {
		m, _ := sv.memoryToSave()
		edit(&m)
		sv.edited.Store(true)
		return memoryParts(m), nil
	}, apply)
}

func (sv *Saver) confirm(ctx context.Context, s slot, plan func() ([][]byte, error), apply func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, ConfirmTime, errSlow)
	defer cancel()
	if err := s.take(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	parts, err := plan()
	if err = cmp.Or(err, context.Cause(ctx)); err != nil || sv.store == nil || sv.closed.Load() {
		defer s.release()
		if err != nil {
			return err
		}
		return apply()
	}
	saved := start(func() error { return sv.store.replace(s.name, parts...) })
	if err = wait(ctx, saved); err != nil {
		go func() {
			<-saved //nolint:errcheck // the caller has had its verdict
			s.release()
			sv.SaveSoon()
		}()
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	err = apply()
	if s.release(); err != nil {
		sv.Save(context.WithoutCancel(ctx)) // a peer's file has come between, or the node has stopped
	}
	return err
}
