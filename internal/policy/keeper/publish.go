package keeper

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/host/driver"
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/policy"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// The errors of Publish. The root package documents them.
var (
	ErrRefused  = errors.New("the node does not take the file")
	ErrDoubtful = errors.New("the file looks like a mistake")
)

// Publish checks a signed file against the one in force, saves it, and only then applies it and passes
// it on. Force overrides doubts. A dry run changes nothing, and does not count the signatures.
func (k *Keeper) Publish(ctx context.Context, signed []byte, force, dryRun bool) error {
	f, err := netfile.Parse(signed)
	if err != nil {
		return refused(err)
	}
	if err := k.check(f, force, dryRun); err != nil || dryRun {
		return err
	}
	// No lock is held while the disk works, so a peer's file may come between any two steps.
	return k.Disk.ConfirmFiles(ctx, func() (store.NetworkFiles, error) {
		var chain *netfile.Chain
		k.Driver.Do(func(*core.Core, core.Instant) { chain = k.Chain.Clone() })
		err := refused(chain.Publish(f))
		return keptOf(chain), err
	}, func() error { return k.apply(f) })
}

func (k *Keeper) check(f *netfile.File, force, dryRun bool) (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.Driver.Do(func(c *core.Core, now core.Instant) { err = k.judge(c, now, f, force, dryRun) })
	return err
}

func (k *Keeper) apply(f *netfile.File) (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.Driver.Do(func(c *core.Core, now core.Instant) {
		if k.Driver.Closed() {
			err = driver.ErrClosed
			return
		}
		err = refused(k.Chain.Publish(f))
		c.SetChain(now, k.Chain)
	})
	if err == nil {
		k.update(Published)
	}
	return err
}

func refused(why error) error {
	if why == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrRefused, why)
}

func (k *Keeper) judge(c *core.Core, now core.Instant, f *netfile.File, force, dryRun bool) error {
	var refusal error
	switch {
	case k.Driver.Closed():
		return driver.ErrClosed
	case f.Signed == nil:
		refusal = errors.New("it is not signed; see `peersample sign`")
	case len(k.File.Publishers) == 0:
		refusal = errors.New("the node's own network file names no publishers")
	case k.local.IgnorePublishers:
		refusal = errors.New("the node has the setting ignore-publishers")
	case dryRun:
		refusal = f.CheckFollows(k.Chain.Newest())
	default:
		refusal = k.Chain.CheckPublish(f)
	}
	if refusal != nil {
		return refused(refusal)
	}
	// A publisher gives the file to several nodes, and it may outrun her.
	if force || f.Edition == k.Chain.Newest().Edition {
		return nil
	}
	status := c.Status(now)
	sight := policy.Sight{
		Floor: status.Floor, Live: status.Live, Stale: max(0, status.Live-c.Estimate()), Families: status.Families,
		Rules: k.local.Rules, HasASMap: k.ASMap != nil,
	}
	if doubts := policy.Doubts(f, sight); doubts != nil {
		return fmt.Errorf("%w: %w", ErrDoubtful, doubts)
	}
	return nil
}
