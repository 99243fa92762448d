package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// admit refuses a later file that would do lasting harm, though the publishers in force have signed it.
func (c *Chain) admit(f *File) error {
	return cmp.Or(c.admitKept(f), c.checkRival(f))
}

// admitKept is the part of admit that holds for a file from the node's own disk too.
func (c *Chain) admitKept(f *File) error {
	newest := c.Newest()
	return cmp.Or(f.CheckNetwork(newest.Network), f.checkStep(newest), c.checkPublic(f), c.checkRoom(f))
}

// checkPublic keeps what was signed for a rehearsal out of the real network.
func (c *Chain) checkPublic(f *File) error {
	if f.Private && !c.private {
		return errors.New("it says private = true, and this node's network is public")
	}
	return nil
}

// checkRival lets no toss of a coin undo a change of publishers.
func (c *Chain) checkRival(f *File) error {
	newest := c.Newest()
	if f.Serial == newest.Serial && !f.signers.equal(newest.signers) && !c.newestKeptPublishers() {
		return fmt.Errorf("it names other publishers than the file of serial %d that is in force", f.Serial)
	}
	return nil
}

// DoubtRevival finds fault with a file that names a replaced key, unless one that came after that key has signed.
// Publishers who are on both lists may have signed it where the change had not arrived, or from an old draft.
//
// Only a publisher's own node asks this. Nodes know different lengths of history, so as a rule for all it would split them.
func (c *Chain) DoubtRevival(f *File) error {
	inForce := c.Newest().signers
	revived := f.signers.without(inForce)
	for _, earlier := range slices.Backward(c.files) {
		left := revived.without(earlier.signers)
		if len(left.keys) == len(revived.keys) {
			continue
		}
		if count, _ := inForce.without(earlier.signers).count(f.Signed); count == 0 {
			return fmt.Errorf("it names a key that was replaced after serial %d: take that key out, or have one that was added since sign too", earlier.Serial)
		}
		revived = left
	}
	return nil
}

// checkRoom always has room for a file that keeps the publishers, so a full chain can still be cured.
func (c *Chain) checkRoom(f *File) error {
	if len(c.files) >= MaxChain && !f.signers.equal(c.Newest().signers) {
		return fmt.Errorf("the publishers have changed %d times; install a newer local file", MaxChain)
	}
	return nil
}

// CheckInstall refuses a signed local file unless some signature shows that it is as it was signed:
// that of a key which it names, or which one of the signed files that the node has kept names.
func (f *File) CheckInstall(kept [][]byte) error {
	if f.Signed == nil || f.Signatures() > 0 {
		return nil
	}
	for _, signed := range kept {
		known, err := Parse(signed)
		if err != nil {
			continue
		}
		if count, err := known.signers.count(f.Signed); err != nil || count > 0 || known.Edition == f.Edition {
			return err
		}
	}
	return errors.New("no key that the file names or this node knows has signed it, so it may have been edited: get a copy that one of its own publishers has signed too")
}
