package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// ConfirmTime is how long an operator's change waits for the disk, unless that stalls in a rename which can't be called off.
const ConfirmTime = 4 * time.Second

// ErrNotSaved is wrapped by the error for a change that was not made, since the disk did not take it.
var ErrNotSaved = errors.New("nothing has changed, since the node cannot save its state")

var (
	errNotUndone    = errors.New("a restart may yet bring the change, since it cannot be taken off the disk")
	errUndoUnsynced = errors.New("but a power cut before the disk recovers may yet bring the change")
)

// ConfirmFiles saves the files that plan returns, and then calls apply. After an error
// from either, or from the disk, the files on the disk are as they were.
func (sv *Saver) ConfirmFiles(ctx context.Context, plan func() (NetworkFiles, error), apply func() error) error {
	var files NetworkFiles
	return sv.confirm(ctx, sv.network, func() (_ *change, err error) {
		files, err = plan()
		return &change{networkParts(sv.files), networkParts(files)}, err
	}, func() error {
		err := apply()
		if err == nil {
			sv.files, sv.twice = files, false
		}
		return err
	})
}

// ConfirmMemory is ConfirmFiles for an edit of the memory.
func (sv *Saver) ConfirmMemory(ctx context.Context, edit func(*Memory), apply func() error) error {
	return sv.confirm(ctx, sv.memory, func() (*change, error) {
		m, _ := sv.memoryToSave()
		before := memoryParts(m)
		m.SavedAt = sv.collect(false).Memory.SavedAt
		edit(&m)
		sv.intact = false
		return &change{before, memoryParts(m)}, nil
	}, apply)
}

// change holds two contents of a file.
type change struct{ before, after [][]byte }

// confirm makes a change on the disk and in the node, or in neither. It writes the way back beside
// the new contents, so that undoing takes only a rename, however slow the disk has become.
// The verdict must wait for both of those renames. So the way back gets its name by a rename too,
// and a disk on which they are slow fails while there is nothing to undo.
func (sv *Saver) confirm(ctx context.Context, s slot, plan func() (*change, error), apply func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, ConfirmTime, errSlow)
	defer cancel()
	if err := s.take(ctx); err != nil {
		return notSaved(err)
	}
	c, err := plan()
	if err != nil || sv.store == nil || sv.closed.Load() {
		defer s.release()
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		return apply()
	}

	d, path := sv.store.disk, sv.store.path(s.name)
	fresh, draft, back := path+".new", path+".old.new", path+".old"
	steps := []<-chan error{
		start(func() error { return d.write(fresh, c.after...) }),
		start(func() error {
			if err := d.write(draft, c.before...); err != nil {
				return err
			}
			return d.rename(draft, back)
		}),
	}
	syncDir := func() <-chan error {
		steps = append(steps, start(func() error { return d.syncDir(sv.store.dir) }))
		return steps[len(steps)-1]
	}
	defer func() {
		go func() {
			defer s.release()
			for _, step := range steps {
				<-step //nolint:errcheck // the caller has had its verdict
			}
			_, _, _ = d.remove(fresh), d.remove(draft), d.remove(back) // some are gone already
		}()
	}()

	if err = cmp.Or(wait(ctx, steps[0]), wait(ctx, steps[1]), context.Cause(ctx)); err == nil {
		err = d.rename(fresh, path)
	}
	if err != nil {
		return notSaved(err)
	}
	var unsynced error
	if ctx.Err() == nil {
		unsynced = wait(ctx, syncDir())
	}
	if err = cmp.Or(unsynced, context.Cause(ctx)); err != nil {
		err = notSaved(err)
	} else if err = apply(); err == nil {
		return nil
	}
	if stuck := d.rename(back, path); stuck != nil {
		if s == sv.network {
			sv.twice = false // so the next save writes them
		}
		sv.SaveSoon()
		return fmt.Errorf("%w; %w: %w", err, errNotUndone, stuck)
	}
	// The way back is safe from a power cut only once it is synced too. A disk that has just failed at that is not waited for.
	if undone := syncDir(); unsynced == nil {
		patience, cancel := context.WithTimeoutCause(context.WithoutCancel(ctx), ConfirmTime, errSlow)
		defer cancel()
		unsynced = wait(patience, undone)
	}
	if unsynced != nil {
		return fmt.Errorf("%w; %w", err, errUndoUnsynced)
	}
	return err
}

func notSaved(cause error) error { return fmt.Errorf("%w: %w", ErrNotSaved, cause) }
