// Package enforce keeps a running node at what package policy decides. Every change, whether
// from the operator, a publisher or a peer, takes the same road: decide anew, and apply.
package enforce

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/host/driver"
	"github.com/tessellate/peersample/internal/node/host/seeds"
	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The sources of the file in force. The root package documents them.
const (
	Local     = "local"
	Published = "published"
	Peer      = "peer"
	Disk      = "disk"
)

// Enforcer owns a node's settings. Its exported fields, and Lookup, Kept and Watch,
// are for functions that the driver's Do runs. The other methods are safe for concurrent use.
type Enforcer struct {
	Host
	policy.InForce
	// Source says where the file in force came from, and Giver from which peer.
	Source string
	Giver  prefix.Host
	// Chain can be a step ahead of the file in force, since the core adds to it.
	Chain *netfile.Chain
	// follows is that of local.
	follows bool
	// behind wakes Run.
	behind    clock.Signal
	wallClock func() time.Time

	// mu guards what follows, and orders changes, which take too long for the driver's Do.
	mu    sync.Mutex
	local policy.Local
	// published has the latest files that were published at this node, while no other has replaced their settings.
	published []*netfile.File
}

// Host is the rest of the node. It must be set before the driver runs.
type Host struct {
	Driver *driver.Driver
	Disk   *store.Saver
	Seeder *seeds.Follower
	Log    *slog.Logger
	// Count takes a census, for the live prefixes of each family and those of the quietest hour. It uses the driver's Do.
	Count func() (byFamily policy.ByFamily, quiet int)
	// Regrouped is called, as Do would, when the way of counting or either AS map has changed.
	Regrouped func()
}

// New decides what a node starts with.
func New(local policy.Local, kept [][]byte, wallClock func() time.Time) *Enforcer {
	e := &Enforcer{local: local, wallClock: wallClock, Chain: local.Chain(kept, wallClock), follows: local.Follows(), behind: clock.NewSignal()}
	e.InForce = policy.Decide(&local, e.Chain.InForce(), wallClock())
	e.Source = e.sourceOf(e.File, Disk)
	return e
}

// Lookup returns the function that gives an address's AS to the census, or nil.
func (e *Enforcer) Lookup() func(netip.Addr) uint32 {
	if e.Holders == nil {
		return nil
	}
	return e.Holders.Lookup
}

// Kept returns what the disk is to have, or nil for a node that follows no publishers.
// That one leaves their files there, for when it follows them again. It needs the driver's Do.
func (e *Enforcer) Kept() *store.NetworkFiles {
	if !e.follows {
		return nil
	}
	return new(keptOf(e.Chain))
}

func keptOf(chain *netfile.Chain) store.NetworkFiles {
	return store.NetworkFiles{InForce: chain.Newest().Edition, Signed: chain.Signed()}
}

// Change edits the local settings, other than the file, and puts the outcome in force at once. After an error nothing has changed.
func (e *Enforcer) Change(edit func(local *policy.Local, inForce *policy.InForce) error) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	local := e.local
	if err := edit(&local, &e.InForce); err != nil {
		return err
	}
	e.local = local
	e.update(Disk)
	return nil
}

// Install is Change for an edit that replaces the local file too. Its local settings start out with the node's present way of counting.
func (e *Enforcer) Install(edit func(local *policy.Local) error) error {
	return e.Change(func(local *policy.Local, inForce *policy.InForce) (err error) {
		local.Counting, local.Override = inForce.Counting, policy.Override{}
		if err = edit(local); err != nil {
			return err
		}
		e.Driver.Do(func(c *core.Core, now core.Instant) {
			kept := e.Chain.Signed()
			if err = local.File.CheckInstall(kept); err != nil {
				return
			}
			if !e.follows {
				kept = e.Chain.Shelf()
			}
			e.Chain, e.follows = local.Chain(kept, e.wallClock), local.Follows()
			c.SetChain(now, e.Chain)
		})
		return err
	})
}

// Watch is called at each step of the driver's loop.
func (e *Enforcer) Watch() {
	if e.Chain.InForce() != e.File || e.File.Announces() && e.File.IsDue(e.wallClock()) != e.Due {
		e.behind.Raise()
	}
}

// Run applies the files that peers give, and the dates that those announce, until ctx ends.
func (e *Enforcer) Run(ctx context.Context) {
	e.Disk.SaveSoon()
	for e.behind.Wait(ctx) {
		e.mu.Lock()
		e.update(Disk)
		e.mu.Unlock()
	}
}

// update puts in force what policy now decides. A new file that is neither the local one
// nor a peer's is from source. The caller holds mu.
func (e *Enforcer) update(source string) {
	var newest *netfile.File
	var giver prefix.Host
	e.Driver.Do(func(c *core.Core, now core.Instant) {
		newest, giver = e.Chain.InForce(), c.FileGiver()
		if c.Status(now).Largest > 0 {
			e.local.LastTag = e.Rules.Unit
		}
	})
	if !giver.IsZero() {
		source = Peer
	}
	before, next := e.InForce, policy.Decide(&e.local, newest, e.wallClock())

	e.Driver.Do(func(c *core.Core, now core.Instant) {
		if newest.Version() != before.File.Version() || e.Source == Local {
			e.Source, e.Giver = source, giver
		}
		e.InForce, e.Source = next, e.sourceOf(newest, e.Source)
		next.Apply(c, now, &before)
		e.Seeder.Set(c, now, next.Seeds)
		if !next.CountsLike(&before) || !next.Holders.Equal(before.Holders) {
			e.Regrouped()
		}
	})
	e.Disk.SaveSoon()
	e.logChanges(&before)
	e.tellLosers(source)
}

func (e *Enforcer) sourceOf(f *netfile.File, otherwise string) string {
	if f.Version() == e.local.File.Edition {
		return Local
	}
	return otherwise
}

func (e *Enforcer) logChanges(before *policy.InForce) {
	if e.File.Version() != before.File.Version() {
		e.Log.Info("network file changed", "serial", e.File.Serial, "source", e.Source, "publishers", len(e.File.Publishers))
	}
	if e.Floors != before.Floors {
		e.Log.Info("floors changed", "min_prefixes", e.Floors.All, "confirmed", e.File.Confirmed)
	}
	if !e.Counting.ASMap.Equal(before.Counting.ASMap) {
		e.Log.Info("AS map changed")
	}
	if e.Rules.Unit != before.Rules.Unit {
		e.Log.Info("the node counts in another unit, and forgets the sizes that it has seen", "unit", e.Counting.Unit().String())
	}
	if e.Lacks != before.Lacks && e.Lacks != "" {
		e.Log.Warn("the node needs a new network file", "advice", e.Lacks)
	}
}
