package check

import (
	"cmp"
	"slices"
	"time"
)

// Life is one node's record of serving and refusing.
type Life struct {
	Pace Pace
	// Unexcused refusals came outside every fault and grace; Reason is the first's.
	Unexcused Breach
	Reason    string
	// Relapses counts returns to refusing within the grace of a start.
	Relapses int
	Stints   []Stint
	Splits   []SplitRecord
}

// Stint is a time during which a node ran and was not cut off.
type Stint struct {
	Span
	Cause Start
	// Serving is how long it took to serve for good, or negative if it never did.
	Serving time.Duration
}

// SplitRecord is what a node did in one fault's splits.
type SplitRecord struct {
	Split int
	Cut   bool
	// RefusedAfter is the longest that it went on serving before it refused, or
	// negative if it never went from serving to refusing.
	RefusedAfter     time.Duration
	Samples, Hostile uint64
}

// change is the beginning or the end of an exposure.
type change struct {
	at       time.Duration
	exposure *Exposure
	begins   bool
}

// life follows a node through starts, stops and splits, and so knows when a
// refusal is allowed and when a sample falls outside promise 1.
type life struct {
	Life
	pace    pace
	changes []change

	running, serving bool
	// inStint says that the last of Stints is still open.
	inStint bool
	// exposed and cut count the exposures in force. The latest is exposure.
	exposed, cut int
	exposure     *Exposure
	// lingering is when a node that has not refused since a heal loses its excuse.
	lingering time.Duration
}

func newLife(n *Node) life {
	var l life
	for i := range n.Exposures {
		e := &n.Exposures[i]
		l.changes = append(l.changes, change{e.From, e, true}, change{e.To, e, false})
	}
	slices.SortStableFunc(l.changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	return l
}

func (l *life) advance(t time.Duration) {
	for len(l.changes) > 0 && l.changes[0].at <= t {
		c := l.changes[0]
		l.changes = l.changes[1:]
		switch {
		case c.begins:
			l.exposed++
			l.exposure = c.exposure
			if c.exposure.Cut {
				l.cut++
				l.closeStint(c.at)
			}
		default:
			if l.exposed--; l.serving {
				l.lingering = c.at + Grace
			}
			if c.exposure.Cut {
				l.cut--
				l.openStint(c.at, healed)
			}
		}
	}
}

func (l *life) openStint(t time.Duration, cause Start) {
	l.closeStint(t)
	if l.running && l.cut == 0 {
		l.Stints = append(l.Stints, Stint{Span: Span{t, t}, Cause: cause, Serving: -1})
		l.inStint = true
	}
}

func (l *life) closeStint(t time.Duration) {
	if l.inStint {
		l.Stints[len(l.Stints)-1].To = t
		l.inStint = false
	}
}

func (l *life) start(t time.Duration, cause Start) {
	l.running = true
	l.openStint(t, cause)
}

func (l *life) stop(t time.Duration) {
	l.closeStint(t)
	l.pace.end(t)
	l.running, l.serving, l.lingering = false, false, 0
}

// served notes a round, and reports whether it falls outside promise 1.
func (l *life) served(t time.Duration, samples, hostile int) (excused bool) {
	if l.running { // a reply can cross a kill or a pause
		l.serving = true
		l.pace.add(t, samples)
	}
	if l.inStint {
		if s := &l.Stints[len(l.Stints)-1]; s.Serving < 0 {
			s.Serving = t - s.From
		}
	}
	if l.exposed == 0 && t >= l.lingering {
		return false
	}
	record := l.splitRecord()
	record.Samples += uint64(samples)
	record.Hostile += uint64(hostile)
	return true
}

func (l *life) refused(t time.Duration, reason string) {
	if l.exposed > 0 || t < l.lingering {
		if record := l.splitRecord(); l.serving {
			record.RefusedAfter = max(record.RefusedAfter, t-l.exposure.From)
		}
	}
	l.pace.end(t)
	l.serving, l.lingering = false, 0
	if !l.inStint {
		return
	}
	switch s := &l.Stints[len(l.Stints)-1]; {
	case s.Serving < 0:
	case t-s.From <= Grace:
		// It has not recovered after all.
		if s.Serving = -1; s.Cause < resumed {
			l.Relapses++
		}
	case l.Unexcused.note(t):
		l.Reason = reason[:min(len(reason), 80)]
	}
}

func (l *life) splitRecord() *SplitRecord {
	for i := range l.Splits {
		if l.Splits[i].Split == l.exposure.Split {
			return &l.Splits[i]
		}
	}
	l.Splits = append(l.Splits, SplitRecord{Split: l.exposure.Split, Cut: l.exposure.Cut, RefusedAfter: -1})
	return &l.Splits[len(l.Splits)-1]
}

// finish stops a copy of l at end.
func (l *life) finish(end time.Duration) Life {
	rest := *l
	rest.Stints, rest.Splits = slices.Clone(l.Stints), slices.Clone(l.Splits)
	rest.advance(end)
	rest.stop(end)
	rest.Pace = rest.pace.lowest
	return rest.Life
}
