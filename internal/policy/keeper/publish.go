package keeper

import (
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/host/driver"
	"github.com/tessellate/peersample/internal/policy"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
)

// The errors of Publish. The root package documents them.
var (
	ErrRefused  = errors.New("the node does not take the file")
	ErrDoubtful = errors.New("the file looks like a mistake")
)

// Publish puts a signed file in force, saves it and passes it on. Force overrides
// doubts. A dry run changes nothing, and does not count the signatures.
func (k *Keeper) Publish(signed []byte, force, dryRun bool) error {
	f, err := netfile.Parse(signed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.Driver.Do(func(c *core.Core, now core.Instant) {
		if err = k.judge(c, now, f, force, dryRun); err == nil && !dryRun {
			err = k.Chain.Publish(f)
			c.SetChain(now, k.Chain)
		}
	})
	if err != nil || dryRun {
		return err
	}
	k.update(Published)
	k.Disk.Save()
	return nil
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
		return fmt.Errorf("%w: %w", ErrRefused, refusal)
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
