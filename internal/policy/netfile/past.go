package netfile

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// A node that starts from a recent file has none of the changes of keys before it. It fetches them from its peers, the
// latest first, or a network could forget what its late nodes need. It only passes them on, and never goes by them.

// pastMark goes before a kept file of the past. Earlier releases then skip it.
const pastMark = "past\n"

// followsName marks, in the kept line, the proposal of the last change before a file. That key has signed nothing else.
const followsName = "keys"

// keysCameBy returns the proposal of the change that brought the file's keys, or nothing.
func (f *File) keysCameBy() string {
	// A thief could pad a key's name, and so make every later file too long.
	if key := cmp.Or(PublicKey(f.Proposal), f.follows); strings.HasPrefix(key, keyName+"+") {
		return key
	}
	return ""
}

// vouchesForPast reports whether a signed file may be the change before f. Only if f names none will one of its keys do.
func (f *File) vouchesForPast(signed []byte) bool {
	count, _ := f.signers.count(signed)
	if f.follows == "" {
		return count > 0
	}
	named, _ := newQuorum("", []string{f.follows}, 0) // PublicKey has read it
	return named.approve(signed, "") == nil || count >= f.signers.majority().needed
}

// Lacks returns the rotation of the latest change of keys before those that the chain has, or zero.
func (c *Chain) Lacks() int {
	switch oldest := c.oldest(); {
	case len(c.past) >= MaxChain/2, oldest.Serial == 1: // a network's first file follows no change
		return 0
	case oldest.Signed != nil && oldest.Proposal != "":
		return oldest.Rotation - 1
	default:
		return oldest.Rotation
	}
}

func (c *Chain) oldest() *File {
	if len(c.past) > 0 {
		return c.past[0]
	}
	return c.files[0]
}

var errNotLacked = errors.New("it is not the change of keys that the chain lacks")

// TakePast adds the change that Lacks names, or says why not. As in Take, a signature comes before the TOML parser.
func (c *Chain) TakePast(text []byte) error {
	_, signed, err := Split(text)
	oldest := c.oldest()
	if err != nil || !oldest.vouchesForPast(signed) {
		return errNotLacked
	}
	f, err := Parse(signed)
	if err != nil || f.Network != oldest.Network || f.Rotation != c.Lacks() || f.Proposal == "" || f.IsDraft() {
		return errNotLacked
	}
	if !f.sameKeys(oldest) && (f.Rotation == oldest.Rotation || f.Approve(oldest) != nil) {
		return errNotLacked
	}
	if err := f.signers.majority().approve(signed, "the publishers that it names"); err != nil {
		return err
	}
	c.past = slices.Concat([]*File{f}, c.past)
	return nil
}
