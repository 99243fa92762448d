package judge

import "github.com/tessellate/peersample/audit/record"

// upgrades compares the disk and the last status of an earlier release with the first one of the code that
// replaces it. That comes within a round trip or two of the start, so it shows what the disk held.
func (r *run) upgrades() *Verdict {
	v := newVerdict("old disks open whole")
	opened := map[string]int{}
	for _, n := range r.nodes {
		var release, lastRelease string
		var last record.Answer
		var saved int
		for _, e := range n.events {
			if e.Kind == record.Up {
				release, saved = e.Release, e.Saved
			}
			if e.Kind != record.Status {
				continue
			}
			now := e.Call.Answer
			if lastRelease != "" && release == "" {
				v.Checked++
				opened[lastRelease]++
				if saved == 0 || now.RememberedPrefixes < saved || now.UsualPrefixes < last.UsualPrefixes-1 || now.DiskError != "" {
					v.fail(n, e.T, "remembers %d prefixes and a usual size of %d, where %s had %d and %d; disk error %q",
						now.RememberedPrefixes, now.UsualPrefixes, lastRelease, saved, last.UsualPrefixes, now.DiskError)
				}
			}
			last, lastRelease = now, release
		}
	}
	v.notef("disks by release: %v", opened)
	return v
}
