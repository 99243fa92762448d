// Package keeper keeps a running node at what package policy decides. Every change, whether
// from the operator, a publisher or a peer, takes the same road: decide anew, and apply.
package keeper

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"

	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/driver"
	"github.com/tessellate/peersample/internal/host/seeds"
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/policy"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// The sources of the file in force. The root package documents them.
const (
	Local     = "local"
	Published = "published"
	Peer      = "peer"
	Disk      = "disk"
)

// Keeper owns a node's settings. Its exported fields, and Lookup, Kept and Watch,
// are for functions that the driver's Do runs. The other methods are safe for concurrent use.
type Keeper struct {
	Host
	policy.InForce
	// Source says where the file in force came from, and Giver from which peer.
	Source string
	Giver  prefix.Host
	// Chain can be a step ahead of the file in force, since the core adds to it.
	Chain *netfile.Chain
	// shelved is the last file that the disk had at the start, if the node ignores publishers.
	shelved wire.Rank
	// behind wakes Run.
	behind clock.Signal

	// mu guards local, and orders changes, which take too long for the driver's Do.
	mu    sync.Mutex
	local policy.Local
}

// Host is the rest of the node. It must be set before the driver runs.
type Host struct {
	Driver *driver.Driver
	Disk   *store.Keeper
	Seeder *seeds.Keeper
	Log    *slog.Logger
	// Count takes a census, for the live prefixes of each family and those of the quietest hour. It uses the driver's Do.
	Count func() (byFamily policy.ByFamily, quiet int)
	// Regrouped is called, as Do would, when either AS map has changed.
	Regrouped func()
}

// New decides what a node starts with.
func New(local policy.Local, kept [][]byte) *Keeper {
	k := &Keeper{local: local, Chain: local.Chain(kept), behind: clock.NewSignal()}
	k.InForce = policy.Decide(&local, k.Chain.Newest())
	k.Source = k.sourceOf(k.File, Disk)
	if len(kept) == 0 || len(local.File.Publishers) == 0 || !local.IgnorePublishers {
		return k
	}
	if last, err := netfile.Parse(kept[len(kept)-1]); err == nil {
		k.shelved = last.Rank()
	}
	return k
}

// Lookup returns the function that gives an address's AS to the census, or nil.
func (k *Keeper) Lookup() func(netip.Addr) uint32 {
	if k.Holders == nil {
		return nil
	}
	return k.Holders.Lookup
}

// Kept returns what the disk is to have, or nil for a node that has no publishers. One that ignores
// them leaves their later files there too, for when it follows them again. It needs the driver's Do.
func (k *Keeper) Kept() *store.NetworkFiles {
	if len(k.File.Publishers) == 0 || k.shelved.After(k.File.Rank()) {
		return nil
	}
	return new(keptOf(k.Chain))
}

func keptOf(chain *netfile.Chain) store.NetworkFiles {
	return store.NetworkFiles{InForce: chain.Newest().Edition, Signed: chain.Signed()}
}

// Change edits the local settings, other than the file, and puts the outcome in force at once.
func (k *Keeper) Change(edit func(local *policy.Local, inForce *netfile.File)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	edit(&k.local, k.File)
	k.update(Disk)
}

// Install replaces the local file and floor. After an error nothing has changed.
func (k *Keeper) Install(file *netfile.File, floor int) (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if file.Counted != 0 && file.Counted != k.local.File.Counted && file.Counted != k.local.Rules.Family {
		return errors.New("family has changed, which needs a restart") // until then its floor would be too low
	}
	k.Driver.Do(func(c *core.Core, now core.Instant) {
		kept := k.Chain.Signed()
		if err = file.CheckInstall(kept); err != nil {
			return
		}
		k.local.File, k.local.Floor, k.local.Override = file, floor, policy.Override{}
		k.Chain = k.local.Chain(kept)
		c.SetChain(now, k.Chain)
	})
	if err == nil {
		k.update(Disk)
	}
	return err
}

// Watch is called at each step of the driver's loop.
func (k *Keeper) Watch() {
	if k.Chain.Newest() != k.File {
		k.behind.Raise()
	}
}

// Run applies the files that peers give, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	k.Disk.SaveSoon()
	for k.behind.Wait(ctx) {
		k.mu.Lock()
		k.update(Disk)
		k.mu.Unlock()
	}
}

// update puts in force what policy now decides. A new file that is neither the local one
// nor a peer's is from source. The caller holds mu.
func (k *Keeper) update(source string) {
	var newest *netfile.File
	var giver prefix.Host
	k.Driver.Do(func(c *core.Core, _ core.Instant) { newest, giver = k.Chain.Newest(), c.FileGiver() })
	if !giver.IsZero() {
		source = Peer
	}
	before, next := k.InForce, policy.Decide(&k.local, newest)

	k.Driver.Do(func(c *core.Core, now core.Instant) {
		if newest.Edition != before.File.Edition || k.Source == Local {
			k.Source, k.Giver = source, giver
		}
		k.InForce, k.Source = next, k.sourceOf(newest, k.Source)
		next.Apply(c, now, &before)
		k.Seeder.Set(c, now, next.Seeds)
		if next.ASMap != before.ASMap || next.Holders != before.Holders {
			k.Regrouped()
		}
	})
	k.Disk.SaveSoon()
	k.logChanges(&before)
}

func (k *Keeper) sourceOf(f *netfile.File, otherwise string) string {
	if f.Edition == k.local.File.Edition {
		return Local
	}
	return otherwise
}

func (k *Keeper) logChanges(before *policy.InForce) {
	if k.File.Edition != before.File.Edition {
		k.Log.Info("network file changed", "serial", k.File.Serial, "source", k.Source, "publishers", len(k.File.Publishers))
	}
	if k.Floors != before.Floors {
		k.Log.Info("floors changed", "min_prefixes", k.Floors.All, "confirmed", k.File.Confirmed)
	}
	if k.ASMap != before.ASMap {
		k.Log.Info("AS map changed")
	}
}
