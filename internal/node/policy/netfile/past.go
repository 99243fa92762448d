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

// vouchesForPast reports whether a signed file may be the change before f. The proposal that f names says so, or
// most of the publishers that this change brought. Only if f states neither will one of its own keys do.
func (f *File) vouchesForPast(signed []byte) bool {
	vouchers := f.signers.majority()
	if len(f.after) > 0 {
		vouchers = f.after[0].majority(0)
	} else if f.follows == "" {
		vouchers.needed = 1
	}
	return signedByKey(signed, f.follows) || vouchers.approve(signed, "") == nil
}

// Lacks returns the rotation of the latest change of keys that the chain lacks, or zero.
func (c *Chain) Lacks() int {
	rotation, _ := c.gap()
	return rotation
}

// gap also returns the file that comes after that change.
func (c *Chain) gap() (rotation int, next *File) {
	links := c.links()
	for i, f := range slices.Backward(links) {
		if rotation = f.Rotation; f.Signed != nil && f.Proposal != "" {
			rotation = f.From()
		}
		// A network's first file follows no change.
		if (i == 0 || links[i-1].Rotation < rotation) && f.Serial != 1 && len(c.past) < MaxChain/2 {
			return rotation, f
		}
	}
	return 0, links[0]
}

// links returns the files with their past, in order.
func (c *Chain) links() []*File {
	links := slices.Concat(c.past, c.files)
	slices.SortStableFunc(links, func(a, b *File) int { return a.Rotation - b.Rotation })
	return links
}

var errNotLacked = errors.New("it is not the change of keys that the chain lacks")

// TakePast adds the change that Lacks names, or says why not. As in Take, a signature comes before the TOML parser.
func (c *Chain) TakePast(text []byte) error {
	_, signed, err := Split(text)
	lacks, next := c.gap()
	if err != nil || !next.vouchesForPast(signed) {
		return errNotLacked
	}
	f, err := Parse(signed)
	if err != nil || f.Network != next.Network || f.Rotation != lacks || f.Proposal == "" || f.IsDraft() {
		return errNotLacked
	}
	if !f.sameKeys(next) && (f.Rotation == next.Rotation || f.Approve(next) != nil) {
		return errNotLacked
	}
	if err := f.signers.majority().approve(signed, "the publishers that it names"); err != nil {
		return err
	}
	c.past = slices.Concat([]*File{f}, c.past)
	return nil
}

// Short reports whether the newest file lacks signatures that peers demand, as an installed copy may.
func (c *Chain) Short() bool { return c.short == c.Newest() }

// TakeCopy replaces such a file, if the text is a copy that has them.
func (c *Chain) TakeCopy(text []byte) error {
	if body, _, err := Split(text); err != nil || !c.Short() || digestOf(body) != c.short.Edition.Digest {
		return errors.New("it is no copy of a file that lacks signatures")
	}
	f, err := Parse(text)
	if err != nil {
		return err
	}
	return c.Publish(f)
}
