package netfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// MaxChain bounds the files that a node keeps.
const MaxChain = wire.MaxChain

// Chain is the newest file for which the publishers of a node's local file vouch, directly
// or through their successors, and the changes of keys that lead to it. It is not
// safe for concurrent use.
type Chain struct {
	// Clock gives the date by which a timer's files are judged. It starts out as the system's.
	Clock func() time.Time
	steps allowance
	// files is in order of rank. It has the first file of each list of keys, and the newest.
	files []*File
	// beside has files of a lower rank that have the last word on some setting. Merged has those whose word the newest lacks.
	// Backing has those of the publishers on which a timer's file rests, and crossed those that have since lost a signer.
	beside, merged, backing, crossed []*File
	inForce                          *File
	// past has the changes of keys that files leaves out.
	past []*File
	// shelf has the kept files that the node does not go by now, since it may be given another local file again.
	shelf [][]byte
	// short is the newest file at the start, if that lacked signatures which peers demand.
	short *File
	// private says that the node admits private addresses.
	private bool
}

// besideMark goes before a kept file that is no link of the chain. Earlier releases then skip it.
const besideMark = "beside\n"

// Shelved returns the chain of a node that follows no publishers. It has only the local file, and loses none that was kept.
func Shelved(local *File, kept [][]byte) *Chain {
	return &Chain{Clock: time.Now, files: []*File{local}, inForce: local, shelf: kept}
}

// NewChain starts from a local file, which is trusted, and goes on through the signed files
// that the node has kept. It drops those that do not follow from the local file, whatever
// their ranks. So installing a file with other publishers undoes all that a thief has signed.
// A change of keys that is not signed is only being tried, so it drops none.
func NewChain(local *File, private bool, kept [][]byte) *Chain {
	c := &Chain{Clock: time.Now, private: private || local.Private}
	var earlier, later, beside, past, last []*File
	// before is the file that the disk has just ahead of a later one.
	var before *File
	for _, entry := range kept {
		c.steps.read(entry)
		signed, isBeside := bytes.CutPrefix(entry, []byte(besideMark))
		signed, isPast := bytes.CutPrefix(signed, []byte(pastMark))
		f, err := Parse(signed)
		if err != nil || f.Signed == nil {
			continue
		}
		last = []*File{f}
		switch {
		case f.Network != local.Network:
			c.shelf = append(c.shelf, entry)
		case isPast:
			past = append(past, f)
		case isBeside:
			beside = append(beside, f)
		case local.Rank().After(f.Rank()):
			earlier, before = append(earlier, f), f
		case f.copies(local), f.Edition == local.Edition && len(f.Signed) > len(local.Signed):
			// Only a copy with enough signatures can be passed on.
			local, before = f, f
		default:
			later = append(later, f)
		}
	}
	// The earlier files are of use to peers that have missed them.
	if n := len(earlier); n > 0 && earlier[n-1].leadsTo(local) {
		for _, f := range earlier[max(0, n-MaxChain/2):] {
			c.push(f)
		}
	}
	c.push(local)
	// The local file may be older than the last one. The node has never gone by its past, so that must pass as a peer's file would.
	slices.SortFunc(past, newerFirst)
	follow := func(upTo int) {
		for _, f := range slices.Backward(past) {
			if f.Rotation <= upTo && f.Rotation > c.Newest().Rotation && c.Take(f.Signed) == nil {
				before = f
			}
		}
	}
	for _, f := range later {
		follow(f.Rotation)
		// Earlier releases kept a file whatever rotation it claimed. Against a later file, only a whole change is believed.
		takenBack := f.Rotation > later[len(later)-1].Rotation
		if (!takenBack || f.Proposal != "") && c.admit(f, !takenBack && c.Newest().wasFollowedBy(f, before)) == nil {
			c.push(f)
		}
		before = f
	}
	follow(wire.MaxRotation)
	// A crossed file is kept only beside the change of keys that crossed it.
	for _, f := range past {
		_ = c.TakePast(f.Signed) // the local file may be another now
	}
	// Only what counted before goes on counting. A draft that release 0.8 has signed looks like a published file.
	c.beside = beside
	c.settle(last...)
	if f := c.Newest(); f.Signed != nil && f.Serial > 1 && c.approveCopy(f) != nil {
		c.short = f
	}
	if local.Signed == nil && local.Proposal != "" {
		c.shelveDropped(kept)
	}
	return c
}

// wasFollowedBy reports whether a node may be believed to have taken a kept file under f's keys. Before is the file
// ahead of it on the disk, or nil. One that it took under other keys may be an old draft, which the local file is to cure.
func (f *File) wasFollowedBy(kept, before *File) bool {
	if kept.Rotation > f.Rotation || before != nil && before.sameKeys(f) && before.PublishersAt == f.PublishersAt {
		return true
	}
	// Releases before 0.7 changed keys without a rotation, and at most raised publishers-at.
	return f.Rotation == 0 && (kept.PublishersAt > f.PublishersAt || before == nil && f.PublishersAt == 0)
}

// shelveDropped shelves the kept files up to the last that the chain lacks, so that they stay in their order.
func (c *Chain) shelveDropped(kept [][]byte) {
	held := c.Signed()
	for i, entry := range slices.Backward(kept) {
		if !hasEntry(held, entry) {
			c.shelf = addEntries(slices.Clone(kept[:i+1]), c.shelf...)
			return
		}
	}
}

func hasEntry(kept [][]byte, entry []byte) bool {
	return slices.ContainsFunc(kept, func(other []byte) bool { return bytes.Equal(other, entry) })
}

func addEntries(kept [][]byte, entries ...[]byte) [][]byte {
	for _, entry := range entries {
		if !hasEntry(kept, entry) {
			kept = append(kept, entry)
		}
	}
	return kept
}

// copies reports whether f is the signed form of a file that is not signed.
func (f *File) copies(plain *File) bool {
	return plain.Signed == nil && reflect.DeepEqual(f.Settings, plain.Settings)
}

func (f *File) leadsTo(next *File) bool {
	return f.signers.equal(next.signers) || f.approveSettings(next) == nil
}

// admit decides whether a file from a peer, a publisher or the disk may follow the newest.
//
// A kept file needs only the signatures that every release has demanded. The node may have taken it
// by an earlier release's rules, and must not fall back to keys that it has seen replaced.
func (c *Chain) admit(f *File, kept bool) error {
	newest := c.Newest()
	switch {
	case f.Network != newest.Network:
		return f.CheckNetwork(newest.Network)
	case f.Private && !c.private:
		return errors.New("it says private = true, and this node's network is public")
	case !f.Rank().After(newest.Rank()):
		return fmt.Errorf("%w: it has rotation %d and serial %d, and rotation %d with serial %d is in force", wire.ErrNotNewer, f.Rotation, f.Serial, newest.Rotation, newest.Serial)
	case kept:
		return newest.approveSettings(f)
	case f.IsDraft():
		return errDraft
	case f.isFirst() && newest.Signed != nil:
		return errors.New("it is a network's first file, which counts only where it is installed")
	}
	return cmp.Or(newest.Approve(f), f.checkKeys(newest))
}

// push adds a file. A signed one takes the place of the last, unless that brought new keys.
func (c *Chain) push(f *File) {
	n := len(c.files)
	last := slices.Clone(c.files[max(n-1, 0):])
	if f.Signed != nil && n > 1 && c.files[n-1].sameKeys(c.files[n-2]) {
		c.files = c.files[:n-1]
	}
	c.files = append(c.files, f)
	c.settle(last...)
}

// Clone returns a chain that can be added to without changing this one.
func (c *Chain) Clone() *Chain {
	clone := *c
	clone.files = slices.Clone(c.files)
	return &clone
}

// Newest returns the file of the highest rank, whose keys are in force.
func (c *Chain) Newest() *File { return c.files[len(c.files)-1] }

// Rank returns that of the newest file, or zero if it names no publishers.
func (c *Chain) Rank() wire.Rank {
	if len(c.Newest().Publishers) == 0 {
		return wire.Rank{}
	}
	return c.Newest().Rank()
}

// Take adds a signed file from a peer, or says why not. Some signatures come
// first, so that the TOML parser reads only what the keys in force have written.
func (c *Chain) Take(text []byte) error {
	_, signed, err := Split(text)
	if err != nil {
		return err
	}
	var short error
	if newest := c.Newest(); newest.timers.approve(signed, "the timers") != nil {
		if short = newest.signers.approve(signed, "the publishers in force"); short != nil && (newest.Rotation < 2 || !newest.oneHasSigned(signed)) {
			return short
		}
	}
	f, err := Parse(signed)
	switch {
	case err == nil && short != nil && c.isCrossed(f):
		c.settle(f)
		return fmt.Errorf("%w: %w", wire.ErrNotNewer, short)
	case err != nil || short != nil:
		return cmp.Or(short, err)
	}
	return c.change(f, func(c *Chain) error { return c.take(f) })
}

func (c *Chain) take(f *File) error {
	err := cmp.Or(f.ambiguous, c.admit(f, false))
	if err == nil {
		c.push(f)
		return nil
	}
	before := c.inForce
	if c.settle(f); c.inForce != before {
		return nil
	}
	return err
}

// Fork makes a copy of the chain. Try adds a file to the copy, and returns its rank. Keep replaces the chain with the copy.
func (c *Chain) Fork() (try func(text []byte) (wire.Rank, error), keep func()) {
	began, fork := c.inForce, c.Clone()
	try = func(text []byte) (wire.Rank, error) {
		err := fork.Take(text)
		return fork.Rank(), err
	}
	return try, func() {
		if c.inForce == began {
			fork.past = c.past // it may have grown meanwhile
			*c = *fork
		}
	}
}

// Holds reports whether a file is the newest, or one that counts beside it.
func (c *Chain) Holds(f *File) bool {
	return f.Edition == c.Newest().Edition || slices.ContainsFunc(c.merged, func(m *File) bool { return m.Edition == f.Edition })
}

// CheckPublish returns what Publish would, and changes nothing.
func (c *Chain) CheckPublish(f *File) error { return c.Clone().Publish(f) }

func (c *Chain) checkPublish(f *File) error {
	last := len(c.files) - 1
	if c.Newest().Rank().After(f.Rank()) && c.Newest().vouchesFor(f) {
		// She may be repeating a publication, to learn what has become of it.
		fork := c.Clone()
		fork.settle(f)
		if lost := fork.inForce.Overrules(f); lost != nil {
			return errors.Join(f.checkOrder(c.files[last]), lost)
		}
		if c.Holds(f) {
			return nil
		}
	}
	if f.Edition == c.files[last].Edition {
		return c.approveCopy(f)
	}
	return cmp.Or(f.ambiguous, f.checkOrder(c.files[last]), c.admit(f, false))
}

// approveCopy judges a copy of the newest as peers do, by the file before. A chain that has none can only suppose the same publishers.
func (c *Chain) approveCopy(f *File) error {
	if f.IsDraft() {
		return errDraft
	}
	return c.files[max(len(c.files)-2, 0)].Approve(f)
}

// Publish adds a publisher's file, or says why not. A copy of the newest takes its place,
// since that may have been installed without the signatures that peers demand.
func (c *Chain) Publish(f *File) error {
	return c.change(f, func(c *Chain) error { return c.publish(f) })
}

func (c *Chain) publish(f *File) error {
	err := c.checkPublish(f)
	switch {
	case err != nil:
	case f.Edition == c.Newest().Edition:
		c.files[len(c.files)-1] = f
		c.settle()
	case !c.Holds(f):
		c.push(f)
	}
	return err
}

// Outcome returns the file by whose settings a publication is to be judged. For a complete change of keys,
// which can't be made again, that is what would be in force after it.
func (c *Chain) Outcome(f *File) *File {
	if fork := c.Clone(); f.Proposal != "" && fork.Publish(f) == nil {
		return fork.inForce
	}
	return f
}

// Next returns the signed file that a node of that rank needs first, or nil.
func (c *Chain) Next(held wire.Rank) []byte {
	for _, f := range c.links() {
		hasItsKeys := f.Rotation > 0 && f.Rotation == held.Rotation
		if f.Signed != nil && f.Rank().After(held) && (!hasItsKeys || f == c.Newest()) {
			return f.Signed
		}
	}
	return nil
}

// Signed returns the files to keep for NewChain.
func (c *Chain) Signed() [][]byte {
	kept := slices.Clone(c.shelf)
	if c.steps.of == c.inForce.Version() && c.steps.of != (wire.Edition{}) {
		kept = addEntries(kept, c.steps.entry())
	}
	for _, f := range c.past {
		kept = addEntries(kept, append([]byte(pastMark), f.Signed...))
	}
	for _, f := range c.beside {
		kept = addEntries(kept, append([]byte(besideMark), f.Signed...))
	}
	for _, f := range c.files {
		if f.Signed != nil {
			kept = addEntries(kept, f.Signed)
		}
	}
	return kept[max(0, len(kept)-wire.MaxKept):]
}

// Shelf returns the kept files that the chain does not go by.
func (c *Chain) Shelf() [][]byte { return c.shelf }
