package netfile

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Which file may follow which. The rule for keys is that of The Update Framework's root:
// lists of keys are numbered, and list N+1 needs the signatures of both list N and itself.
// A higher number outranks every serial, so whatever a replaced key has signed dies with it.

// Approve returns nil if next has the signatures that it needs to follow f.
func (f *File) Approve(next *File) error {
	if next.changes(f) {
		// Any two majorities share a key, whose holder sees to it that one of two rivals follows the other.
		if err := f.signers.majority().approve(next.Signed, "the publishers in force"); err != nil {
			return err
		}
		return cmp.Or(next.signers.majority().approve(next.Signed, "the publishers that it names"), next.CheckReplacing())
	}
	return f.approveSettings(next)
}

func (f *File) approveSettings(next *File) error {
	if f.sameKeys(next) && f.timers.approve(next.Signed, "the timers") == nil {
		return nil
	}
	return f.signers.approve(next.Signed, "the publishers in force")
}

// changes reports whether f is a change of keys that could follow another file.
func (f *File) changes(other *File) bool { return f.Proposal != "" && f.Rotation > other.Rotation }

func (f *File) sameKeys(other *File) bool {
	return f.Rotation == other.Rotation && f.signers.equal(other.signers) && f.timers.equal(other.timers)
}

// checkKeys refuses a file whose keys are neither those in force nor their successors.
func (f *File) checkKeys(inForce *File) error {
	switch {
	case f.sameKeys(inForce), f.changes(inForce):
		return nil
	case f.Rotation > inForce.Rotation:
		return fmt.Errorf("it has rotation %d, and is not a change of keys that could follow rotation %d: wait until this node has that change, or %s", f.Rotation, inForce.Rotation, useRotate)
	}
	return errors.New("its keys are not those in force, as in an old draft: " + useRotate)
}

const useRotate = "to change keys, use `peersample network rotate`"

// CheckFollows refuses to publish a file that can't be the next one, whoever signs it.
func (c *Chain) CheckFollows(f *File) error {
	return cmp.Or(f.checkOrder(c.Newest()), f.checkKeys(c.Newest()), f.checkNeeded(c.Newest()))
}

// checkNeeded refuses a draft that raises min-signatures. A file that was published at the same time would then have too few,
// and the floor before it would return. Nodes still follow the complete changes of that kind which release 0.8 made.
func (f *File) checkNeeded(inForce *File) error {
	if f.IsDraft() && inForce.Rotation > 0 && f.Needed() > inForce.Needed() {
		return fmt.Errorf("it raises min-signatures from %d, which could take back a floor that was published meanwhile: replace the keys that you doubt", inForce.Needed())
	}
	return nil
}

// checkOrder also refuses a repeated serial. Nodes would settle that by its digest, which is a toss of a coin.
func (f *File) checkOrder(inForce *File) error {
	switch {
	case f.Network != inForce.Network:
		return f.CheckNetwork(inForce.Network)
	case f.Edition == inForce.Edition, f.copies(inForce):
		return nil
	case f.Rotation < inForce.Rotation, f.Rotation == inForce.Rotation && f.Proposal != "":
		return fmt.Errorf("it is an old draft, from before the keys changed to rotation %d", inForce.Rotation)
	case f.Rotation == inForce.Rotation && f.Serial <= inForce.Serial:
		return fmt.Errorf("it has serial %d, and serial %d is in force; give it a higher one", f.Serial, inForce.Serial)
	}
	return nil
}

// mostSkipped is more rival drafts than publishers would abandon in a row. Each takes a rotation.
const mostSkipped = 8

// DoubtList finds fault with a change of keys that `network rotate` did not make from the file in force.
func (c *Chain) DoubtList(f *File) error {
	switch newest := c.Newest(); {
	case f.sameKeys(newest):
		return nil
	case f.From() > newest.Rotation:
		return fmt.Errorf("it has rotation %d, and is not the change that follows rotation %d: %s", f.Rotation, newest.Rotation, useRotate)
	case f.Rotation > newest.Rotation+mostSkipped:
		return fmt.Errorf("it leaps from rotation %d to %d, and there is none after %d", newest.Rotation, f.Rotation, wire.MaxRotation)
	case f.Serial <= newest.Serial && !newest.spent() && (f.IsDraft() || !f.onlyStepsFrom(c.inForce)):
		advice := "since it is complete and can't be made again, force it, and then run `peersample network set` with any value that it has taken back"
		if f.IsDraft() {
			advice = "run `peersample network rotate` again"
		}
		return fmt.Errorf("it was not made from the file in force, which has serial %d, so it could take back what has been published since: %s", newest.Serial, advice)
	}
	return nil
}

// DoubtStandIn finds fault with taking the settings from f in place of the file in force, where the two differ in
// what a floor counts, and values does not give it. Only the publishers know whether that change was theirs or a thief's.
func (f *File) DoubtStandIn(inForce *File, values map[string]any) error {
	var doubts []error
	own, theirs, values := f.values(), inForce.values(), f.implied(values)
	for _, key := range []string{"asmap", "asmap-sha256", "as-cap", "family", "private", "ipv4-prefix", "ipv6-prefix", "next-date", "next-family", "next-asmap-sha256", "next-as-cap"} {
		if _, given := values[key]; !given && !sameValue(own[key], theirs[key]) {
			doubts = append(doubts, fmt.Errorf("it has %s, and the file in force %s: give the right one", spell(key, own[key]), spell(key, theirs[key])))
		}
	}
	return errors.Join(doubts...)
}

// CheckInstall refuses a signed local file unless something shows that it is as it was signed: its checksum,
// or the signature of a key which it names, or which one of the signed files that the node has kept names.
// The text of a merger is not signed, but has a checksum too.
func (f *File) CheckInstall(kept [][]byte) error {
	if f.Signed != nil && f.IsDraft() {
		return errDraft
	}
	if f.ambiguous != nil {
		return f.ambiguous
	}
	if f.Signed == nil && !f.merger && mergerLine.MatchString(f.Text) {
		return fmt.Errorf("%w, or has been edited: it does not fit the checksum in its line \"# kept\"; if it is whole, delete that line", ErrCutShort)
	}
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
