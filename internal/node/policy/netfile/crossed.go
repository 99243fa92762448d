package netfile

import "slices"

// A change of keys can cross a publication, and remove one of its signers. That file then has no say. But a timer that has
// repeated it keeps it in force, and nodes that missed it must be able to follow. So they take it as the ground for a timer's file,
// if a publisher who stays has signed it. Replaced keys gain nothing by that, not even together with the timer's.

// oneHasSigned reports whether any of the file's publishers has signed another.
func (f *File) oneHasSigned(signed []byte) bool {
	count, _ := f.signers.count(signed)
	return count > 0
}

// isCrossed reports whether f is such a file.
func (c *Chain) isCrossed(f *File) bool {
	newest := c.Newest()
	replaced := func(change *File) bool {
		return change.Rotation == newest.Rotation && change.Replaces(f.List()) && change.Needed() <= f.Needed()
	}
	return f.Rotation < newest.Rotation && len(newest.Timers) > 0 && slices.ContainsFunc(c.links(), replaced) && newest.mayStandBeside(f) &&
		(c.private || !f.Private) && f.byPublishers(f) && !newest.byPublishers(f) && newest.oneHasSigned(f.Signed)
}

// maxCrossed leaves room for the other files that a peer asks for.
const maxCrossed = 4

// stillCrossed returns the newest of some crossed files that have a later word than the publishers' files that count.
func stillCrossed(crossed, counting []*File) []*File {
	slices.SortStableFunc(crossed, newerFirst)
	crossed = slices.DeleteFunc(slices.CompactFunc(crossed, sameEdition), func(f *File) bool {
		for t := range topics {
			if lastWord(append(slices.Clip(counting), f), topic(t)) == f {
				return false
			}
		}
		return true
	})
	return crossed[:min(len(crossed), maxCrossed)]
}

// withCrossed returns what would be in force if the crossed files counted, in the topics that another file has from them.
func (c *Chain) withCrossed(after *File) *File {
	counting := append([]*File{c.Newest()}, c.merged...)
	var best [len(topics)]*File
	for t := range best {
		named := topic(t)
		if named == stepTopic {
			named = floorTopic
		}
		repeated := slices.DeleteFunc(slices.Clone(c.crossed), func(f *File) bool { return f.origins[named] != after.origins[named] })
		best[t] = lastWord(slices.Concat(counting, repeated), topic(t))
	}
	return c.Newest().merge(best, slices.Concat(c.merged, c.crossed))
}
