// Package enforce keeps a running node at what package policy decides. Every change, whether
// from the operator, a publisher or a peer, takes the same road: decide anew, and apply.
package enforce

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
	behind clock.Signal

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
	// Regrouped is called, as Do would, when either AS map has changed.
	Regrouped func()
}

// New decides what a node starts with.
func New(local policy.Local, kept [][]byte) *Enforcer {
	e := &Enforcer{local: local, Chain: local.Chain(kept), follows: local.Follows(), behind: clock.NewSignal()}
	e.InForce = policy.Decide(&local, e.Chain.InForce())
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

// Change edits the local settings, other than the file, and puts the outcome in force at once.
func (e *Enforcer) Change(edit func(local *policy.Local, inForce *netfile.File)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	edit(&e.local, e.File)
	e.update(Disk)
}

// Install replaces the local file and floor, and edits the other local settings. After an error nothing has changed.
func (e *Enforcer) Install(file *netfile.File, floor int, edit func(*policy.Local)) (err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if file.Counted != 0 && file.Counted != e.local.File.Counted && file.Counted != e.local.Rules.Family {
		return errors.New("family has changed, which needs a restart") // until then its floor would be too low
	}
	e.Driver.Do(func(c *core.Core, now core.Instant) {
		kept := e.Chain.Signed()
		if err = file.CheckInstall(kept); err != nil {
			return
		}
		if !e.follows {
			kept = e.Chain.Shelf()
		}
		e.local.File, e.local.Floor, e.local.Override = file, floor, policy.Override{}
		e.Chain, e.follows = e.local.Chain(kept), e.local.Follows()
		c.SetChain(now, e.Chain)
	})
	if err == nil {
		edit(&e.local)
		e.update(Disk)
	}
	return err
}

// Watch is called at each step of the driver's loop.
func (e *Enforcer) Watch() {
	if e.Chain.InForce() != e.File {
		e.behind.Raise()
	}
}

// Run applies the files that peers give, until ctx ends.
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
	e.Driver.Do(func(c *core.Core, _ core.Instant) { newest, giver = e.Chain.InForce(), c.FileGiver() })
	if !giver.IsZero() {
		source = Peer
	}
	before, next := e.InForce, policy.Decide(&e.local, newest)

	e.Driver.Do(func(c *core.Core, now core.Instant) {
		if newest.Version() != before.File.Version() || e.Source == Local {
			e.Source, e.Giver = source, giver
		}
		e.InForce, e.Source = next, e.sourceOf(newest, e.Source)
		next.Apply(c, now, &before)
		e.Seeder.Set(c, now, next.Seeds)
		if next.ASMap != before.ASMap || next.Holders != before.Holders {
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
	if e.ASMap != before.ASMap {
		e.Log.Info("AS map changed")
	}
}
