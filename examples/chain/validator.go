package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
	"github.com/tessellate/peersample/examples/chain/store"
	"github.com/tessellate/peersample/examples/chain/transfer"
)

// validator is what the jobs of one voter share.
type validator struct {
	sampler sampler
	key     ed25519.PrivateKey
	ledger  *finality.Ledger
	// local is where blocks are served, and its IP the one to dial from.
	local netip.AddrPort
	log   *slog.Logger

	// jobs all stop when one fails.
	jobs *errgroup.Group
	// leaving keeps a daemon that restarts from being offered again.
	leaving atomic.Bool
	// undone tells leave that one has been, so that peers may have sampled it.
	undone  chan struct{}
	fetches finality.Fetches
	// fetchFault is the error of the last fetch that has failed, until it is logged.
	fetchFault atomic.Pointer[error]
	// polled is the last poll, or nil.
	polled atomic.Pointer[polled]
}

// run votes until a job fails, or until stop has ended and the node has left.
func (v *validator) run(stop context.Context, blocks net.Listener, meanGap time.Duration) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	v.jobs, ctx = errgroup.WithContext(ctx)
	v.undone = make(chan struct{}, 1)

	v.jobs.Go(func() error { return transfer.Serve(ctx, blocks, v.key, v.ledger, v.log) })
	v.jobs.Go(func() error { return v.persist(ctx, v.watch) })
	v.jobs.Go(func() error { return v.persist(ctx, v.answer) })
	v.jobs.Go(func() error { return v.persist(ctx, v.vote) })
	v.jobs.Go(func() error { return v.reportHalts(ctx) })
	v.jobs.Go(func() error { return v.propose(ctx, meanGap) })
	v.jobs.Go(func() error { return v.leave(ctx, stop) })
	if err := v.jobs.Wait(); !errors.Is(err, errLeft) {
		return err
	}
	return nil
}

// application notes each block after it has been executed, so a crash between the two repeats that one.
// A real chain saves the height in the same write as the block's effects.
func (v *validator) application(disk *store.Store) finality.Application {
	return finality.Application{Executed: disk.Executed(), Execute: func(b *block.Block, serial uint32) error {
		v.execute(b, serial)
		return disk.SetExecuted(b.Height)
	}}
}

// execute is where a real chain applies a final block.
func (v *validator) execute(b *block.Block, serial uint32) {
	v.log.Info("final", "height", b.Height, "id", b.ID.String(), "bytes", len(b.Bytes), "after", time.Since(b.Made).Round(time.Millisecond), "serial", serial)
}

// errLeft stops the other jobs once the node has left.
var errLeft = errors.New("left the network")

// leave waits for stop, and then until no peer can still sample the node. The other jobs go on
// meanwhile, so that each peer who asks gets a vote, and a fresh one.
func (v *validator) leave(ctx, stop context.Context) error {
	select {
	case <-stop.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	v.log.Info("leaving; a second signal stops at once")
	v.leaving.Store(true)
	for gone := time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, peersample.LeaveTime+maxSilence)
		left := make(chan error, 1)
		go func() { left <- v.sampler.Leave(attempt) }()
		select {
		case err := <-left:
			cancel()
			// A daemon that is restarting comes back offered. One that stays down or stalls has left by itself.
			if err == nil || ctx.Err() != nil || time.Since(gone) >= peersample.LeaveTime {
				return cmp.Or(err, errLeft)
			}
			time.Sleep(time.Second)
		case <-v.undone:
			cancel()
			gone = time.Now()
		}
	}
}

// samplerError is an error of the sampler, as opposed to one of the chain or its disk.
type samplerError struct{ error }

// persist runs a job again each time that the sampler fails it. A daemon may start later than
// its application, and may restart under it.
func (v *validator) persist(ctx context.Context, job func(context.Context) error) error {
	for {
		err := job(ctx)
		if _, passing := errors.AsType[samplerError](err); !passing || ctx.Err() != nil {
			return err
		}
		v.log.Warn("waiting for the sampler", "why", err)
		time.Sleep(time.Second)
	}
}
