package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// admit refuses a later file that would do lasting harm, though the publishers in force have signed it.
func (c *Chain) admit(f *File) error {
	return cmp.Or(c.admitKept(f), c.admitList(f, false))
}

// admitKept is the part of admit that holds for a file from the node's own disk too.
func (c *Chain) admitKept(f *File) error {
	newest := c.Newest()
	return cmp.Or(f.CheckNetwork(newest.Network), f.checkStep(newest), c.checkPublic(f), c.checkRoom(f))
}

// admitList is the other part, which judges the file's list of publishers.
//
// Two kinds of file can't show by publishers-at that they are no old draft: one of a rival change, and one that the fifth
// release has signed. They pass if they undo no change. To tell that, the chain must know the earlier lists, or the
// node must have taken the file already.
func (c *Chain) admitList(f *File, taken bool) error {
	newest := c.Newest()
	tie := f.Serial == newest.Serial && !c.newestKeptPublishers()
	knowsAll := c.files[0].Serial < f.Serial && c.knowsEveryChange()
	switch {
	case f.signers.equal(newest.signers):
	case f.PublishersAt != 0 && f.PublishersAt == newest.PublishersAt && (taken || c.knowsBefore(f.PublishersAt)) && c.spares(f):
	case tie && newest.PublishersAt == 0 && knowsAll && c.spares(f):
	case tie:
		return fmt.Errorf("it names other publishers than the file of serial %d that is in force", f.Serial)
	case !f.sealed && f.PublishersAt == 0 && (taken || knowsAll) && c.undone(f, false) == 0:
	default:
		return c.checkMeant(f, c.undone(f, true))
	}
	return nil
}

// knowsBefore reports whether the chain has had the file that came just before a serial. If it has only
// an earlier one, the node may have missed a list between them.
func (c *Chain) knowsBefore(serial int64) bool {
	return slices.Contains(c.replaced, serial-1) || slices.ContainsFunc(c.files, func(f *File) bool { return f.Serial == serial-1 })
}

// knowsEveryChange reports whether the chain starts at the network's first list, and has what each change that it tells of replaced.
func (c *Chain) knowsEveryChange() bool {
	for i, f := range c.files {
		changes := i > 0 && !f.signers.equal(c.files[i-1].signers)
		if changes && !c.knowsBefore(f.Serial) || f.PublishersAt != 0 && !c.knowsBefore(f.PublishersAt) {
			return false
		}
	}
	return c.files[0].Serial <= 1
}

// spares reports whether a rival's list brings back no earlier list, no dropped key and no lower number of signatures.
func (c *Chain) spares(f *File) bool {
	return c.undone(f, false) == 0 && f.Needed() >= c.Newest().Needed()
}

// checkPublic keeps what was signed for a rehearsal out of the real network.
func (c *Chain) checkPublic(f *File) error {
	if f.Private && !c.private {
		return errors.New("it says private = true, and this node's network is public")
	}
	return nil
}

// checkMeant refuses other publishers, unless the file's publishers-at shows that its authors knew
// of the change at a serial, and of the last that the file in force tells of. An old draft can't show that.
func (c *Chain) checkMeant(f *File, change int64) error {
	newest := c.Newest()
	change = max(change, newest.PublishersAt)
	if change == 0 || f.PublishersAt > change || f.signers.equal(newest.signers) {
		return nil
	}
	return fmt.Errorf("its publishers may be those of an old draft, from before serial %d: copy the list in force, or add publishers-at = %d if the change is meant", change, f.Serial)
}

// undone returns the serial of the last change of publishers that a file takes back, by having
// the list that it replaced or a key that it dropped, or zero.
//
// Earlier releases let any file do that, and a newcomer must be able to follow what they took. So only
// a sealed change binds every node.
func (c *Chain) undone(f *File, onlySealed bool) int64 {
	added := f.signers.without(c.Newest().signers)
	for i := len(c.files) - 1; i > 0; i-- {
		before, change := c.replacedBy(i).signers, c.files[i]
		if before.equal(change.signers) || onlySealed && !change.sealed {
			continue
		}
		dropped := before.without(change.signers)
		if f.signers.equal(before) || len(added.without(dropped).keys) < len(added.keys) {
			return change.Serial
		}
	}
	return 0
}

// replacedBy returns the file whose list the ith was written to replace. Its authors knew of no rival of its serial.
func (c *Chain) replacedBy(i int) *File {
	before := i - 1
	for before > 0 && c.files[before].Serial == c.files[i].Serial {
		before--
	}
	return c.files[before]
}

// DoubtList is what a publisher's own node asks of a file's list. It is stricter than any peer: it
// takes the first file of a chain for a change too, since peers may know what came before that.
func (c *Chain) DoubtList(f *File) error {
	if at := c.Newest().PublishersAt; f.PublishersAt < at && f.signers.equal(c.Newest().signers) {
		return fmt.Errorf("it lacks publishers-at = %d of the file in force, so an old draft could undo that change", at)
	}
	change := c.undone(f, false)
	if first := c.files[0].Serial; first > 1 {
		change = max(change, first)
	}
	return c.checkMeant(f, change)
}

// checkRoom always has room for a file that keeps the publishers, so a full chain can still be cured.
func (c *Chain) checkRoom(f *File) error {
	if len(c.files) >= MaxChain && !f.signers.equal(c.Newest().signers) {
		return fmt.Errorf("changes of publishers have taken %d files; install a newer local file", MaxChain)
	}
	return nil
}

// CheckInstall refuses a signed local file unless something shows that it is as it was signed: its checksum,
// or the signature of a key which it names, or which one of the signed files that the node has kept names.
func (f *File) CheckInstall(kept [][]byte) error {
	if f.Signed == nil || f.sealed || f.Signatures() > 0 {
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
