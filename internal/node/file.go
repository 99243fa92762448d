package node

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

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

// Why Publish fails. They are documented in the root package.
var (
	ErrFileRefused  = errors.New("the node does not take the file")
	ErrFileDoubtful = errors.New("the file looks like a mistake")
)

// FileSource is where the network's file in force came from.
type FileSource string

// The sources are documented in the root package.
const (
	FileLocal     FileSource = "local"
	FilePublished FileSource = "published"
	FilePeer      FileSource = "peer"
	FileDisk      FileSource = "disk"
)

// FileStatus describes the network's file in force.
type FileStatus struct {
	// File is never nil. It is empty if the node has none.
	File   *netfile.File
	Source FileSource
	// Giver is set if Source is FilePeer.
	Giver   prefix.Host
	Ignores bool
}

// networkFile joins the settings that the operator gave with those that publishers have signed.
// Node.mu guards it, and whoever changes local or FileStatus also holds Node.settings.
type networkFile struct {
	// FileStatus is of the file whose floors and seeds are in force. The chain can be a step ahead.
	FileStatus
	local *netfile.File
	// chain is nil unless local names publishers. The core adds to it.
	chain *netfile.Chain
	// ownSeeds are tried beside the file's.
	ownSeeds []names.Target
	// arrived wakes followFile.
	arrived signal
	// capDue is when the cap on an AS is to follow the floor, or never.
	capDue core.Instant
	// unsaved says that the disk has another chain or edition.
	unsaved bool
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
	f.chain, f.unsaved = netfile.NewChain(local, kept), true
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
func (n *Node) openFile() (changed bool) {
	var kept store.NetworkFiles
	if n.disk.store != nil {
		kept = n.disk.store.LoadNetworkFiles()
	}
	f := &n.file
	f.Ignores, f.ownSeeds, f.arrived = n.config.IgnorePublishers, n.config.Seeds, newSignal()
	f.capDue = never
	f.File, f.Source = f.setLocal(n.config.File, kept.Signed), FileLocal
	if f.File != f.local {
		f.Source, n.floors = FileDisk, f.File.Floors()
		n.grouping.set(n.grouping.asMap, n.floors.All)
	}
	if f.unsaved {
		n.disk.due.raise()
	}
	return f.chain != nil && kept.InForce != wire.Edition{} && kept.InForce != f.File.Edition
}

// SetFile replaces the local file, and the floors that hold until a signed file is newer.
func (n *Node) SetFile(local *netfile.File, floors core.Floors) {
	n.settings.Lock()
	defer n.settings.Unlock()
	now := n.enter()
	var kept [][]byte
	if n.file.chain != nil {
		kept = n.file.chain.Signed()
	}
	next := n.file.FileStatus
	next.File = n.file.setLocal(local, kept)
	n.core.SetChain(now, n.file.chain)
	n.mu.Unlock()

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
func (n *Node) watchFile() {
	if n.fileIsBehind() || n.capIsDue() {
		n.file.arrived.raise()
	}
}

// fileIsBehind reports whether the chain has a newer file than the one in force. The caller holds mu.
func (n *Node) fileIsBehind() bool {
	newest, _ := n.core.File()
	return newest != nil && newest != n.file.File
}

// capIsDue lets a node that refuses change its cap at once. The caller holds mu.
func (n *Node) capIsDue() bool {
	return n.file.capDue != never && (n.now >= n.file.capDue || !n.serving)
}

// followFile applies the files that peers give. A new cap on an AS takes too long for the loop.
func (n *Node) followFile() {
	for n.file.arrived.wait(n.done) {
		n.settings.Lock()
		n.applyNewest()
		n.enter()
		due := n.capIsDue()
		if due {
			n.file.capDue = never
		}
		n.mu.Unlock()
		if due {
			n.followCap(n.floors.All)
		}
		n.settings.Unlock()
	}
}

// applyNewest catches up with the chain. The caller holds settings.
func (n *Node) applyNewest() {
	now := n.enter()
	if !n.fileIsBehind() {
		n.mu.Unlock()
		return
	}
	next := n.file.FileStatus
	next.File, next.Giver = n.core.File()
	n.file.capDue = now + rand.N(capSpread)
	n.mu.Unlock()

	next.Source = FilePeer
	if next.Giver.IsZero() {
		next.Source = FilePublished
	}
	n.applyFile(next, next.File.Floors())
}

// applyFile puts a file's seeds in force, and floors. The caller holds settings.
func (n *Node) applyFile(next FileStatus, floors core.Floors) {
	n.setFloors(floors)
	now := n.enter()
	changed := next.File.Edition != n.file.File.Edition
	if changed {
		n.core.ResetReach(now)
		n.file.unsaved = n.file.chain != nil
	}
	n.file.FileStatus = next
	n.followSeeds(now)
	n.mu.Unlock()
	n.disk.due.raise()
	if changed {
		n.log.Info("network file changed", "serial", next.File.Serial, "source", next.Source, "publishers", len(next.File.Publishers))
	}
}

// Publish puts a signed file in force, saves it and passes it on. Force overrides
// doubts. A dry run changes nothing, and does not count the signatures.
func (n *Node) Publish(signed []byte, force, dryRun bool) error {
	f, err := netfile.Parse(signed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrFileRefused, err)
	}
	n.settings.Lock()
	defer n.settings.Unlock()
	now := n.enter()
	if n.closed {
		n.mu.Unlock()
		return ErrClosed
	}
	// Close must not unlock the state directory before the save.
	n.workers.Add(1)
	defer n.workers.Done()
	err = n.publish(now, f, force, dryRun)
	n.mu.Unlock()
	if err != nil || dryRun {
		return err
	}
	n.applyNewest()
	n.save()
	return nil
}

// publish does the part of Publish that needs mu.
func (n *Node) publish(now core.Instant, f *netfile.File, force, dryRun bool) error {
	newest, _ := n.core.File()
	var refusal error
	switch {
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

	status := n.core.Status(now)
	doubts := f.Doubts(netfile.Sight{
		Floor: status.Floor, Live: status.Live, Families: status.Families,
		Rules: n.config.Rules, HasASMap: n.grouping.asMap != nil,
	})
	if doubts != nil && !force {
		return fmt.Errorf("%w: %w", ErrFileDoubtful, doubts)
	}
	if dryRun {
		return nil
	}
	return n.core.Publish(now, f.Signed)
}

// saveWithFiles saves the memory, and then the chain if it has changed. In that order no
// crash leaves a new edition beside the usual size that it has reset.
func (n *Node) saveWithFiles() error {
	n.enter()
	var files *store.NetworkFiles
	if n.file.unsaved && n.file.chain != nil {
		files = &store.NetworkFiles{InForce: n.file.File.Edition, Signed: n.file.chain.Signed()}
	}
	n.file.unsaved = false
	n.mu.Unlock()
	memoryErr := n.saveMemory()
	if files == nil {
		return memoryErr
	}
	err := n.disk.store.SaveNetworkFiles(*files)
	if err != nil {
		n.enter()
		n.file.unsaved = true
		n.mu.Unlock()
	}
	return errors.Join(memoryErr, err)
}
