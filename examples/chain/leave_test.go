package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
)

func (d *fakeDaemon) Leave(ctx context.Context) error {
	if err := d.SetServing(ctx, false, 0); err != nil {
		return err
	}
	select {
	case <-time.After(peersample.LeaveTime):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestALeaveOutlastsRestartsOfTheDaemon(t *testing.T) {
	v := openValidator(t)
	same := facts{port: 1, key: hex.EncodeToString(v.key.Public().(ed25519.PublicKey))}
	for _, gaps := range [][]time.Duration{nil, {10 * time.Second}, {time.Second, 25 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDaemon{facts: same}
			v.sampler, v.undone, v.log = d, make(chan struct{}, 1), slog.New(slog.DiscardHandler)
			v.leaving.Store(false)
			go v.watch(t.Context()) //nolint:errcheck // it ends with the test
			time.Sleep(1500 * time.Millisecond)
			stop, signal := context.WithCancel(t.Context())
			signal()
			left, offeredAt := make(chan error, 1), time.Now()
			go func() { left <- v.leave(t.Context(), stop) }()
			for _, gap := range gaps {
				time.Sleep(gap)
				offeredAt = time.Now()
				d.restartAs(same)
			}
			err := <-left
			node, _ := d.describe(t.Context())
			if after := time.Since(offeredAt); !errors.Is(err, errLeft) || node.offered || after < peersample.LeaveTime || after > peersample.LeaveTime+time.Second {
				t.Errorf("restarts after %v: it ends with %q, %v after the daemon was last offered; offered is %t", gaps, err, after, node.offered)
			}
		})
	}
}

// downDaemon can't be told to leave until it is back.
type downDaemon struct {
	fakeDaemon
	back time.Time
}

func (d *downDaemon) Leave(ctx context.Context) error {
	if time.Now().Before(d.back) {
		return errors.New("no daemon")
	}
	return d.fakeDaemon.Leave(ctx)
}

func TestALeaveWaitsAWhileForADaemonThatIsDown(t *testing.T) {
	for down, takes := range map[time.Duration]time.Duration{3 * time.Second: 3*time.Second + peersample.LeaveTime, time.Hour: peersample.LeaveTime} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			v := &validator{sampler: &downDaemon{back: began.Add(down)}, log: slog.New(slog.DiscardHandler)}
			stop, signal := context.WithCancel(t.Context())
			signal()
			if err := v.leave(t.Context(), stop); errors.Is(err, errLeft) == (down == time.Hour) || time.Since(began) != takes {
				t.Errorf("down for %v: it ends with %q after %v", down, err, time.Since(began))
			}
		})
	}
}

// pausedDaemon keeps its connections open, and answers nothing.
type pausedDaemon struct{ sampler }

func (pausedDaemon) Leave(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestALeaveEndsThoughTheDaemonHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, v := time.Now(), &validator{sampler: pausedDaemon{}, log: slog.New(slog.DiscardHandler)}
		stop, signal := context.WithCancel(t.Context())
		signal()
		if err := v.leave(t.Context(), stop); err == nil || time.Since(began) > peersample.LeaveTime+maxSilence {
			t.Errorf("it ends with %v after %v", err, time.Since(began))
		}
	})
}
