package peersample

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/host/clock"
	"github.com/tessellate/peersample/internal/host/names"
	"github.com/tessellate/peersample/internal/host/store"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// A node refuses for some seconds when the cap on an AS changes. A signed file comes to all
	// nodes at once, so each that serves waits for a random part of capSpread.
	capSpread = 10 * time.Minute
	never     = core.Instant(math.MaxInt64)
)

// fileStatus describes the network's file in force.
type fileStatus struct {
	// File is never nil. It is empty if the node has none.
	File   *netfile.File
	Source FileSource
	// Giver is set if Source is FilePeer.
	Giver   prefix.Host
	Ignores bool
}

// networkFile joins the settings that the operator gave with those that publishers have signed.
// Node.mu guards it, and whoever changes local or fileStatus also holds Node.settings.
type networkFile struct {
	// fileStatus is of the file whose floors and seeds are in force. The chain can be a step ahead.
	fileStatus
	local *netfile.File
	// chain is nil unless local names publishers. The core adds to it.
	chain *netfile.Chain
	// ownSeeds are tried beside the file's.
	ownSeeds []names.Target
	// arrived wakes followFile.
	arrived clock.Signal
	// capDue is when the cap on an AS is to follow the floor, or never.
	capDue core.Instant
}

// setLocal makes the chain that leads on from a local file, and returns its newest file.
func (f *networkFile) setLocal(local *netfile.File, kept [][]byte) *netfile.File {
	f.local, f.chain = local, nil
	if len(local.Publishers) == 0 {
		return local
	}
	if f.Ignores {
		kept = nil
	}
	f.chain = netfile.NewChain(local, kept)
	return f.chain.Newest()
}

// seeds returns the node's own, and then the file's.
func (f *networkFile) seeds() []names.Target {
	all := slices.Clone(f.ownSeeds)
	for _, seed := range f.File.Targets {
		if !slices.ContainsFunc(all, seed.Same) {
			all = append(all, seed)
		}
	}
	return all
}

// openFile finds the file in force at the start, and reports whether the last run had another.
func (n *Node) openFile(parsed *parsedFields, kept store.NetworkFiles) (changed bool) {
	f := &n.file
	f.Ignores, f.ownSeeds, f.arrived = n.config.IgnorePublishers, parsed.seeds, clock.NewSignal()
	f.capDue = never
	f.File, f.Source = f.setLocal(parsed.file, kept.Signed), FileLocal
	if f.File != f.local {
		f.Source, n.floors = FileDisk, f.File.Floors()
		n.grouping.set(n.grouping.asMap, n.floors.All)
	}
	if f.chain != nil {
		n.disk.SaveSoon()
	}
	return f.chain != nil && kept.InForce != wire.Edition{} && kept.InForce != f.File.Edition
}

// setFile replaces the local file, and the floors that hold until a signed file is newer.
func (n *Node) setFile(local *netfile.File, floors core.Floors) {
	n.settings.Lock()
	defer n.settings.Unlock()
	next := n.file.fileStatus
	n.driver.Do(func(c *core.Core, now core.Instant) {
		var kept [][]byte
		if n.file.chain != nil {
			kept = n.file.chain.Signed()
		}
		next.File = n.file.setLocal(local, kept)
		c.SetChain(now, n.file.chain)
	})

	if next.File == local {
		next.Source, next.Giver = FileLocal, prefix.Host{}
	} else {
		floors = next.File.Floors()
		if next.Source == FileLocal {
			next.Source = FileDisk
		}
	}
	n.followCap(floors.All)
	n.applyFile(next, floors)
}

// watchFile is called by the loop at each step. The caller holds mu.
func (n *Node) watchFile(c *core.Core, now core.Instant) {
	if n.fileIsBehind(c) || n.capIsDue(now) {
		n.file.arrived.Raise()
	}
}

// fileIsBehind reports whether the chain has a newer file than the one in force. The caller holds mu.
func (n *Node) fileIsBehind(c *core.Core) bool {
	newest, _ := c.File()
	return newest != nil && newest != n.file.File
}

// capIsDue lets a node that refuses change its cap at once. The caller holds mu.
func (n *Node) capIsDue(now core.Instant) bool {
	return n.file.capDue != never && (now >= n.file.capDue || !n.driver.Serving())
}

// followFile applies the files that peers give. A new cap on an AS takes too long for the loop.
func (n *Node) followFile(ctx context.Context) {
	for n.file.arrived.Wait(ctx) {
		n.settings.Lock()
		n.applyNewest()
		var due bool
		n.driver.Do(func(_ *core.Core, now core.Instant) {
			if due = n.capIsDue(now); due {
				n.file.capDue = never
			}
		})
		if due {
			n.followCap(n.floors.All)
		}
		n.settings.Unlock()
	}
}

// applyNewest catches up with the chain. The caller holds settings.
func (n *Node) applyNewest() {
	next := n.file.fileStatus
	n.driver.Do(func(c *core.Core, now core.Instant) {
		if n.fileIsBehind(c) {
			next.File, next.Giver = c.File()
			n.file.capDue = now + rand.N(capSpread)
		}
	})
	if next.File == n.file.File {
		return
	}

	next.Source = FilePeer
	if next.Giver.IsZero() {
		next.Source = FilePublished
	}
	n.applyFile(next, next.File.Floors())
}

// applyFile puts a file's seeds in force, and floors. The caller holds settings.
func (n *Node) applyFile(next fileStatus, floors core.Floors) {
	n.setFloors(floors)
	changed := next.File.Edition != n.file.File.Edition
	n.driver.Do(func(c *core.Core, now core.Instant) {
		if changed {
			c.ResetReach(now)
		}
		n.file.fileStatus = next
		n.seeds.Set(c, now, n.file.seeds())
	})
	n.disk.SaveSoon()
	if changed {
		n.log.Info("network file changed", "serial", next.File.Serial, "source", next.Source, "publishers", len(next.File.Publishers))
	}
}

// publishFile puts a signed file in force, saves it and passes it on. Force overrides
// doubts. A dry run changes nothing, and does not count the signatures.
func (n *Node) publishFile(signed []byte, force, dryRun bool) error {
	f, err := netfile.Parse(signed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFileRefused, err)
	}
	n.settings.Lock()
	defer n.settings.Unlock()
	n.driver.Do(func(c *core.Core, now core.Instant) { err = n.publish(c, now, f, force, dryRun) })
	if err != nil || dryRun {
		return err
	}
	n.applyNewest()
	n.disk.Save()
	return nil
}

// publish does the part of Publish that needs mu.
func (n *Node) publish(c *core.Core, now core.Instant, f *netfile.File, force, dryRun bool) error {
	newest, _ := c.File()
	var refusal error
	switch {
	case n.driver.Closed():
		return ErrClosed
	case f.Signed == nil:
		refusal = errors.New("it is not signed; see `peersample sign`")
	case newest == nil:
		refusal = errors.New("the node's own network file names no publishers")
	case n.file.Ignores:
		refusal = errors.New("the node has the setting ignore-publishers")
	case f.Edition == newest.Edition:
		// A publisher gives the file to several nodes, and it may outrun her.
		return nil
	default:
		refusal = f.CheckFollows(newest)
	}
	if refusal == nil && !dryRun {
		refusal = n.file.chain.Check(f.Signed, now)
	}
	if refusal != nil {
		return fmt.Errorf("%w: %w", ErrFileRefused, refusal)
	}

	status := c.Status(now)
	doubts := f.Doubts(netfile.Sight{
		Floor: status.Floor, Live: status.Live, Families: status.Families,
		Rules: n.rules, HasASMap: n.grouping.asMap != nil,
	})
	if doubts != nil && !force {
		return fmt.Errorf("%w: %w", ErrFileDoubtful, doubts)
	}
	if dryRun {
		return nil
	}
	return c.Publish(now, f.Signed)
}

// kept returns what the disk is to have, or nil for a node that follows no publishers.
func (f *networkFile) kept() *store.NetworkFiles {
	if f.chain == nil {
		return nil
	}
	return &store.NetworkFiles{InForce: f.File.Edition, Signed: f.chain.Signed()}
}
