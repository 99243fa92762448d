package netfile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Files that were made without knowledge of each other all count. For each topic a node goes by the one with the
// latest origin, so the outcome is the same in any order of arrival. The next file has it all, and stands alone again.

// vouchesFor reports whether a file of a lower rank may count beside f. Keys that have been replaced have no say.
func (f *File) vouchesFor(side *File) bool {
	if !f.mayStandBeside(side) {
		return false
	}
	if f.signers.approve(side.Signed, "") == nil {
		return side.signers.approve(side.Signed, "") == nil
	}
	// The timer of an earlier release seems to set everything.
	return side.amends && f.timers.approve(side.Signed, "") == nil && side.timers.approve(side.Signed, "") == nil
}

func (f *File) mayStandBeside(side *File) bool {
	return side.Rotation != 0 && side.Network == f.Network && side.ambiguous == nil && !side.IsDraft() && !side.isFirst()
}

// settle works out what is in force, from the newest file, those beside it, and some more that may belong there.
func (c *Chain) settle(more ...*File) {
	newest := c.Newest()
	byTimer := newest.ByTimer()
	crossed := slices.DeleteFunc(slices.Concat(c.beside, more), func(f *File) bool { return !c.isCrossed(f) })
	files := slices.DeleteFunc(slices.Concat(c.beside, more), func(f *File) bool {
		return !newest.Rank().After(f.Rank()) || f.Private && !c.private || !byTimer && f.outdatedBy(newest) || !newest.vouchesFor(f)
	})
	files = append(files, newest)
	slices.SortStableFunc(files, newerFirst)
	files = slices.CompactFunc(files, sameEdition)

	var best [len(topics)]*File
	for t := range best {
		best[t] = lastWord(files, topic(t))
	}
	c.beside, c.merged, c.backing = nil, nil, nil
	var ground []*File
	if byTimer {
		ground = newest.groundAmong(files)
	}
	if byTimer || len(files) > 1 {
		c.backing = slices.DeleteFunc(newest.backing(files), func(f *File) bool { return f == newest })
	}
	for _, f := range files[1:] {
		counts, isOrigin := slices.Contains(best[:], f), false
		for t := range best {
			isOrigin = isOrigin || best[t].origins[t] == f.ownOrigin()
		}
		if counts {
			c.merged = append(c.merged, f)
		}
		// A file that repeats a setting may lose its signer to a change of keys, and the origin then counts again.
		if counts || isOrigin || slices.Contains(c.backing, f) || slices.Contains(ground, f) {
			c.beside = append(c.beside, f)
		}
	}
	c.crossed = nil
	if len(crossed) > 0 {
		c.crossed = stillCrossed(crossed, slices.DeleteFunc(slices.Clone(files), func(f *File) bool { return !newest.byPublishers(f) }))
		c.beside = append(c.beside, c.crossed...)
	}
	if first := c.files[0]; byTimer && c.backing == nil && first.isFirst() && newest.byPublishers(first) {
		c.backing = []*File{first}
	}
	if next := newest.merge(best, c.merged); c.inForce == nil || next == newest || next.Version() != c.inForce.Version() {
		c.inForce = next
	}
}

// lastWord returns the first of the files with the latest word on a topic.
func lastWord(files []*File, t topic) *File {
	return slices.MaxFunc(files, func(a, b *File) int { return a.compareOn(t, b) })
}

func sameEdition(a, b *File) bool { return a.Edition == b.Edition }

func newerFirst(a, b *File) int {
	return cmp.Or(b.ownOrigin().compare(a.ownOrigin()), slices.Compare(b.Edition.Digest[:], a.Edition.Digest[:]))
}

// outdatedBy reports whether the other file has the later word on every topic.
func (f *File) outdatedBy(other *File) bool {
	for t := range topics {
		if f.origins[t].compare(other.origins[t]) >= 0 {
			return false
		}
	}
	return true
}

// merge returns f with each topic from its best file. Others are those of them that are not f.
func (f *File) merge(best [len(topics)]*File, others []*File) *File {
	if len(others) == 0 {
		return f
	}
	m, digests := *f, slices.Clone(f.Edition.Digest[:])
	for _, other := range others {
		digests = append(digests, other.Edition.Digest[:]...)
		if !other.spent() { // a change of keys may have a lower serial, and the next file must pass both
			m.Serial = max(m.Serial, other.Serial)
		}
	}
	m.version = wire.Edition{Serial: f.Edition.Serial, Digest: digestOf(digests)}
	for t, from := range best {
		m.origins[t] = from.origins[t]
		if topic(t) == mapTopic && !from.mapsLike(best[floorTopic]) {
			from = best[floorTopic]
		}
		m.take(&from.Settings, topics[t].keys)
	}
	if m.basis = best[floorTopic].basis; m.ShrunkAt > m.Serial { // the serials have started afresh
		m.ShrunkAt = 0
	}
	m.Proposal, m.follows, m.MinSignatures, m.Targets = "", f.keysCameBy(), f.Needed(), nil
	_, _ = m.readSeeds(), m.readFamily() // as Parse has done, for each of the files

	body, _, _ := Split([]byte(f.Text)) // likewise
	body, err := setKeys(bare(body), m.changesFrom(&f.Settings))
	if err != nil { // only a signed file may have unknown keys, and the commands must be able to read this one
		body, _ = m.Marshal() // plain values
	}
	// A signer picks the values, and may pick some that can't be written again. The newest file's text has the keys too.
	text := m.keeping(body, nil)
	if f.Signed != nil {
		text = bytes.Replace(text, []byte("\n"), fmt.Appendf(nil, " %s:%d\n", mergerMark, f.Serial), 1)
	}
	if _, err := Parse(text); err == nil {
		m.Text = string(text)
	}
	return &m
}

// Version is the file's edition, with another digest if other files have been merged into it.
func (f *File) Version() wire.Edition { return cmp.Or(f.version, f.Edition) }

// InForce returns the newest file, with the later settings of any beside it. The Text of such a merger is not signed,
// and always parses: if it would not, it is that of the newest file.
func (c *Chain) InForce() *File { return c.inForce }

// Version is that of the file in force, or zero if it names no publishers.
func (c *Chain) Version() wire.Edition {
	if c.Rank() == (wire.Rank{}) {
		return wire.Edition{}
	}
	return c.inForce.Version()
}

// Merged returns the nth of the signed files that count beside the newest, from 1, or nil.
// The publishers' files on which a timer's rests come first.
func (c *Chain) Merged(n int) []byte {
	files := slices.Concat(c.backing, c.crossed, slices.DeleteFunc(slices.Clone(c.merged), func(f *File) bool { return slices.Contains(c.backing, f) }))
	if n < 1 || n > len(files) {
		return nil
	}
	return files[n-1].Signed
}

// Overrules names the settings that a person has given in a file, and that f has from another person.
func (f *File) Overrules(published *File) error {
	var lost []string
	changes := f.changesFrom(&published.Settings)
	for t := range topics {
		onlyStepped := topic(t) == floorTopic && f.origins[t] == published.origins[t]
		for _, key := range topics[t].keys {
			if value, differs := changes[key]; differs && published.sets(topic(t)) && !onlyStepped {
				lost = append(lost, spell(key, value))
			}
		}
	}
	if lost == nil {
		return nil
	}
	return fmt.Errorf("another publication has replaced its settings by %s", strings.Join(lost, ", "))
}
