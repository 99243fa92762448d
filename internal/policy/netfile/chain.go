package netfile

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// MaxChain bounds the files that a node keeps for changes of publishers.
const MaxChain = wire.MaxChain

// Chain is the newest file for which the publishers of a node's local file vouch, directly
// or through their successors, and the changes of publishers that lead to it. It is not
// safe for concurrent use.
//
// It has one rule, whether a file comes from a peer, a publisher or the disk: it is taken if its edition
// is higher than the newest's, enough of the publishers whom the newest names have signed it, and it is
// none of the accidents that admit lists, of which a kept file is spared some. So replaced keys have no power left.
// Nor can they settle rival changes of publishers: a rival by a thief of those keys would
// look just like an honest one. Keys that stay can, and so does a later file that both lists have signed.
type Chain struct {
	// files is in order of edition. Besides the newest, it needs only those that change the
	// publishers, and those without which a node could not judge a later one.
	files []*File
	// private says that the node admits private addresses.
	private bool
	// replaced has the serial of the file that each change has displaced in this run. Its list is still in files.
	replaced []int64
}

// NewChain starts from a local file, which is trusted, and goes on through the signed files
// that the node has kept. It drops those that do not follow from the local file, whatever
// their serials. So installing a file with other publishers undoes all that a thief has signed.
func NewChain(local *File, private bool, kept [][]byte) *Chain {
	var earlier, later []*File
	// followed says that the node has had the local file's publishers in force, and took the later files from there.
	var followed bool
	for _, signed := range kept {
		f, err := Parse(signed)
		if err != nil || f.Signed == nil || f.Network != local.Network {
			continue
		}
		followed = followed || len(later) == 0 && f.PublishersAt == local.PublishersAt && f.signers.equal(local.signers)
		switch {
		case local.Edition.After(f.Edition):
			earlier = append(earlier, f)
		case f.copies(local), f.Edition == local.Edition && len(f.Signed) > len(local.Signed):
			// Only a copy with enough signatures can be passed on.
			local = f
		default:
			later = append(later, f)
		}
	}
	c := &Chain{private: private || local.Private}
	if len(earlier) == 1 && local.disowns(earlier[0]) {
		earlier = nil // push would keep it, for want of the file before
	}
	// The earlier files are of use to peers that have missed them.
	if n := len(earlier); n > 0 && earlier[n-1].leadsTo(local) {
		for _, f := range earlier[max(0, n-MaxChain/2):] {
			c.push(f)
		}
	}
	c.push(local)
	for _, f := range later {
		// The node has taken it once, perhaps by an earlier release's rules, and must not fall back to keys that it
		// has seen replaced. So only a file that follows the local one is judged for its publishers.
		newest := c.Newest()
		follows := f.Edition.After(newest.Edition) && newest.signers.approve(f.Signed) == nil && c.admitKept(f) == nil
		if follows && (newest != local || c.admitList(f, followed) == nil) {
			c.push(f)
		}
	}
	return c
}

// copies reports whether f is the signed form of a file that is not signed.
func (f *File) copies(plain *File) bool {
	return plain.Signed == nil && reflect.DeepEqual(f.Settings, plain.Settings)
}

// disowns reports whether f takes back an earlier file's word of a loss, and nobody needs that file's list:
// it declares no change of publishers, and f refuses old drafts without it.
func (f *File) disowns(earlier *File) bool {
	listIsSpare := earlier.PublishersAt != earlier.Serial && (f.PublishersAt > earlier.Serial || f.signers.equal(earlier.signers))
	return f.ShrunkAt < earlier.ShrunkAt && listIsSpare
}

func (f *File) leadsTo(next *File) bool {
	return f.signers.equal(next.signers) || f.signers.approve(next.Signed) == nil
}

// IsStepFrom reports whether a node with an earlier file may need f to check a later one, so that peers keep f.
func (f *File) IsStepFrom(earlier *File) bool {
	return !f.signers.equal(earlier.signers) || f.Serial >= highestLeap && f.Serial > earlier.Serial
}

// push adds a file. A signed one takes the place of the last, unless a node may need that to take it or a later one.
func (c *Chain) push(f *File) {
	n := len(c.files)
	if f.Signed != nil && c.newestKeptPublishers() && (!f.guards(c.Newest()) && c.followsWithoutNewest(f) || n >= MaxChain) {
		if !f.signers.equal(c.Newest().signers) {
			c.replaced = append(c.replaced, c.Newest().Serial)
		}
		c.files = c.files[:n-1]
	}
	c.files = append(c.files, f)
}

// guards reports whether f has publishers-at, and replaces the list of the very file before, and nothing else. From then
// on a node needs that file to know that it has missed no list, after a restart too. A file with other settings is not
// worth that: it may be a thief's, and each late node would put it in force on its way.
func (f *File) guards(before *File) bool {
	rest := before.Settings
	rest.Serial, rest.Publishers, rest.MinSignatures, rest.PublishersAt = f.Serial, f.Publishers, f.MinSignatures, f.PublishersAt
	return f.PublishersAt == before.Serial+1 && !f.signers.equal(before.signers) && reflect.DeepEqual(rest, f.Settings)
}

// followsWithoutNewest reports whether a node that has missed the newest file would take f, even if it knows no earlier list.
func (c *Chain) followsWithoutNewest(f *File) bool {
	shorter := Chain{c.files[:len(c.files)-1], c.private, c.replaced}
	return f.checkStep(shorter.Newest()) == nil && shorter.admitList(f, false) == nil && shorter.checkMeant(f, 0) == nil
}

// newestKeptPublishers is false if the chain does not know the file before.
func (c *Chain) newestKeptPublishers() bool {
	n := len(c.files)
	return n > 1 && c.files[n-1].signers.equal(c.files[n-2].signers)
}

// Clone returns a chain that can be added to without changing this one.
func (c *Chain) Clone() *Chain {
	return &Chain{slices.Clone(c.files), c.private, slices.Clone(c.replaced)}
}

// Newest returns the file in force.
func (c *Chain) Newest() *File { return c.files[len(c.files)-1] }

// Edition returns that of the newest file, or zero if it names no publishers.
func (c *Chain) Edition() wire.Edition {
	if len(c.Newest().Publishers) == 0 {
		return wire.Edition{}
	}
	return c.Newest().Edition
}

// Take adds a signed file from a peer, or says why not. The signatures come
// first, so that the TOML parser reads only what publishers wrote.
func (c *Chain) Take(text []byte) error {
	_, signed, err := Split(text)
	if err != nil {
		return err
	}
	newest := c.Newest()
	if err := newest.signers.approve(signed); err != nil {
		return err
	}
	f, err := Parse(signed)
	if err != nil {
		return err
	}
	if !f.Edition.After(newest.Edition) {
		return fmt.Errorf("it has serial %d, and serial %d is in force", f.Serial, newest.Serial)
	}
	if err := c.admit(f); err != nil {
		return err
	}
	c.push(f)
	return nil
}

// CheckPublish returns what Publish would, and changes nothing.
func (c *Chain) CheckPublish(f *File) error {
	last := len(c.files) - 1
	if f.Edition == c.files[last].Edition {
		// Peers judge it by the file before. A chain that has none can only suppose the same publishers.
		return c.files[max(last-1, 0)].signers.approve(f.Signed)
	}
	return cmp.Or(f.CheckFollows(c.files[last]), c.files[last].signers.approve(f.Signed), c.admit(f))
}

// Publish adds a publisher's file, or says why not. A copy of the newest takes its place,
// since that may have been installed without the signatures that peers demand.
func (c *Chain) Publish(f *File) error {
	err := c.CheckPublish(f)
	switch {
	case err != nil:
	case f.Edition == c.Newest().Edition:
		c.files[len(c.files)-1] = f
	default:
		c.push(f)
	}
	return err
}

// Next returns the signed file that a node with that edition needs first, or nil.
func (c *Chain) Next(held wire.Edition) []byte {
	for _, f := range c.files {
		if f.Signed != nil && f.Edition.After(held) {
			return f.Signed
		}
	}
	return nil
}

// Signed returns the files to keep for NewChain.
func (c *Chain) Signed() (kept [][]byte) {
	for _, f := range c.files {
		if f.Signed != nil {
			kept = append(kept, f.Signed)
		}
	}
	return kept
}
