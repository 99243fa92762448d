package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/check/timing"
)

// Life is one node's record of serving and refusing.
type Life struct {
	Pace Pace
	// Unexcused refusals came outside every fault and grace; Reason is the first's.
	Unexcused Breach
	Reason    string
	// Overdue counts the rounds served when a deep cut should have been noticed,
	// and Misnamed the refusals then that did not say cut_off.
	Overdue, Misnamed Breach
	// Relapses counts returns to refusing within the grace of a start.
	Relapses int
	// Interruptions counts every change from serving to refusing, excused or not.
	Interruptions int
	Stints        []Stint
	Splits        []SplitRecord
	// Bearings are its part in what the network had to bear, and Alone what it had to itself.
	Bearings, Alone []Bearing
	Strain          Strain
}

// Stint is a time during which a node ran and was not cut off.
type Stint struct {
	Span
	Cause Start
	// Serving is how long it took to serve for good, or negative if it never did.
	Serving time.Duration
	// Waited is how long the node ran before it, while the floor could not yet be met.
	Waited time.Duration
	// Spent is what the process did from the stint's beginning until it served.
	Spent timing.Spent
}

// allowed returns how long the stint may take to serve. In an ordinary cold start, the wait
// for the floor comes out of the Grace. The end of a longer wait is a heal like any other.
func (s *Stint) allowed() time.Duration {
	if s.From > coldStart {
		return Grace
	}
	return Grace - s.Waited
}

// aftermath is how long after a split what a node does is still put down to it. A brief cut is noticed only when it is over.
const aftermath = 20 * time.Second

// SplitRecord is what a node did in one fault's splits.
type SplitRecord struct {
	Split int
	Cut   bool
	// RefusedAfter is the longest that it went on serving before it refused, or
	// negative if it never went from serving to refusing.
	RefusedAfter time.Duration
	// Served and Refused count its rounds in them and in their aftermath, and Samples and Hostile only in them.
	Served, Refused  uint64
	Samples, Hostile uint64
}

// change is the beginning or the end of an exposure.
type change struct {
	at       time.Duration
	exposure *Exposure
	begins   bool
}

// life follows a node through starts, stops and splits, and so knows when it may
// refuse, and when it must.
type life struct {
	Life
	pace    pace
	changes []change
	// borne and each are those of its Node.
	borne, each []Span
	// lastSent is when its traffic was last noted.
	lastSent time.Duration
	// spent reads its counters, and before is the reading from which the last stint counts.
	spent  func() timing.Spent
	before timing.Spent

	running, serving bool
	// inStint says that the last of Stints is still open.
	inStint bool
	// since is the latest start or resume, and hasServed says that it has served since.
	since     time.Duration
	cause     Start
	hasServed bool
	// remembers says that it has served, and so saved a memory, and kept its disk since.
	remembers bool
	// active are the exposures in force, and cut counts those that cut it off.
	active []*Exposure
	cut    int
	// latest has the last exposure of each fault and side.
	latest []*Exposure
}

func newLife(n *Node) life {
	l := life{pace: pace{asked: n.rate()}, borne: n.Borne, each: n.Each, spent: func() (none timing.Spent) { return none }}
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
			l.active = append(l.active, c.exposure)
			if e := c.exposure; !e.Launch {
				l.latest = append(slices.DeleteFunc(l.latest, func(o *Exposure) bool { return o.Split == e.Split && o.Cut == e.Cut }), e)
			}
			if c.exposure.Cut {
				l.cut++
				l.closeStint(c.at)
			}
		default:
			l.active = slices.DeleteFunc(l.active, func(e *Exposure) bool { return e == c.exposure })
			if c.exposure.Cut {
				l.cut--
				if c.exposure.Launch {
					l.openStint(c.at, l.cause, c.at-l.since)
				} else {
					l.openStint(c.at, healed, 0)
				}
			}
		}
	}
}

func (l *life) openStint(t time.Duration, cause Start, waited time.Duration) {
	l.closeStint(t)
	if l.running && l.cut == 0 {
		l.Stints = append(l.Stints, Stint{Span: Span{t, t}, Cause: cause, Serving: -1, Waited: waited})
		l.inStint, l.before = true, l.spent()
	}
}

func (l *life) closeStint(t time.Duration) {
	if l.inStint {
		s := &l.Stints[len(l.Stints)-1]
		if s.To = t; s.Serving < 0 {
			s.Spent = l.spent().Plus(-1, l.before)
		}
		l.inStint = false
	}
}

func (l *life) start(t time.Duration, cause Start) {
	l.running, l.since, l.hasServed = true, t, false
	if cause == GoodDisk || cause == OldDisk {
		if !l.remembers {
			cause = EmptyDisk
		}
	} else if cause.ofProcess() {
		l.remembers = false
	}
	l.cause = cause
	l.openStint(t, cause, 0)
}

func (l *life) stop(t time.Duration) {
	l.closeStint(t)
	l.pace.end(t)
	l.running, l.serving = false, false
}

// served notes a round.
func (l *life) served(t time.Duration, samples, hostile int) {
	if l.running { // a reply can cross a kill or a pause
		l.serving, l.hasServed, l.remembers = true, true, true
		l.pace.add(t, samples)
	}
	if l.inStint {
		if s := &l.Stints[len(l.Stints)-1]; s.Serving < 0 {
			s.Serving, s.Spent = t-s.From, l.spent().Plus(-1, l.before)
		}
	}
	for _, e := range l.latest {
		if t >= e.To+aftermath {
			continue
		}
		record := l.splitRecord(e)
		if record.Served++; t < e.To {
			record.Samples += uint64(samples)
			record.Hostile += uint64(hostile)
		}
	}
	if l.mustRefuse(t) {
		l.Overdue.note(t)
	}
}

// mustRefuse reports whether the node has had the time to notice a deep cut. A
// process that began inside one never had a reason to serve.
func (l *life) mustRefuse(t time.Duration) bool {
	return l.cut > 0 && l.running && slices.ContainsFunc(l.active, func(e *Exposure) bool {
		for i, cut := range e.Deep {
			if cut.holds(t) && (l.cause.ofProcess() && l.since >= cut.From || t > max(cut.From, l.since)+deepCuts[i].notice) {
				return true
			}
		}
		return false
	})
}

func (l *life) refused(t time.Duration, reason string) {
	for _, e := range l.latest {
		if t >= e.To+aftermath {
			continue
		}
		record := l.splitRecord(e)
		if record.Refused++; l.serving {
			record.RefusedAfter = max(record.RefusedAfter, t-e.From)
		}
	}
	// A node that has yet to serve may as well be catching up.
	if l.hasServed && l.mustRefuse(t) && reason != cutOffReason {
		l.Misnamed.note(t)
	}
	if l.serving {
		l.Interruptions++
	}
	l.pace.end(t)
	l.serving = false
	if !l.inStint {
		return
	}
	switch s := &l.Stints[len(l.Stints)-1]; {
	case s.Serving < 0:
	case t-s.From <= s.allowed():
		// It has not recovered after all.
		if s.Serving = -1; s.Cause.ofProcess() {
			l.Relapses++
		}
	case l.Unexcused.note(t):
		l.Reason = reason[:min(len(reason), 80)]
	}
}

func (l *life) splitRecord(e *Exposure) *SplitRecord {
	for i := range l.Splits {
		if l.Splits[i].Split == e.Split && l.Splits[i].Cut == e.Cut {
			return &l.Splits[i]
		}
	}
	l.Splits = append(l.Splits, SplitRecord{Split: e.Split, Cut: e.Cut, RefusedAfter: -1})
	return &l.Splits[len(l.Splits)-1]
}

// finish stops a copy of l at end.
func (l *life) finish(end time.Duration) Life {
	rest := *l
	rest.Stints, rest.Splits = slices.Clone(l.Stints), slices.Clone(l.Splits)
	rest.Bearings, rest.Alone = slices.Clone(l.Bearings), slices.Clone(l.Alone)
	rest.active, rest.latest = slices.Clone(l.active), slices.Clone(l.latest)
	rest.advance(end)
	rest.stop(end)
	rest.Pace = rest.pace.lowest
	return rest.Life
}
