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

// lastCrossed returns those of some crossed files that have a later word than any of the publishers' files that count.
func lastCrossed(crossed, counting []*File) (last []*File) {
	for t := 0; t < len(topics) && len(crossed) > 0; t++ {
		if f := lastWord(slices.Concat(counting, crossed), topic(t)); !slices.Contains(counting, f) && !slices.Contains(last, f) {
			last = append(last, f)
		}
	}
	return last
}

// withCrossed returns what would be in force if the crossed files counted.
func (c *Chain) withCrossed() *File {
	files := slices.Concat([]*File{c.Newest()}, c.merged, c.crossed)
	var best [len(topics)]*File
	for t := range best {
		best[t] = lastWord(files, topic(t))
	}
	return c.Newest().merge(best, files[1:])
}
