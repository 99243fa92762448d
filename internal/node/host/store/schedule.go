package store

import "time"

// The memory is saved when the node begins to serve, and then at intervals that
// double from FirstSave to SlowestSave: it changes fastest while it is young.
const (
	FirstSave   = 30 * time.Second
	SlowestSave = 2 * time.Minute
)

// Schedule says when to save the memory. The zero value is ready for use.
type Schedule struct {
	next     time.Duration
	interval time.Duration
	serving  bool
}

// Due is called at each step, and reports whether to save now. A node that is
// cut off saves at once, so that a crash can't make it forget what it reached.
//
// A node that has neither served nor been given a memory should save no hosts:
// half a crawl may be all attackers, who would have a head start in the next run.
func (s *Schedule) Due(now time.Duration, serving bool) bool {
	if s.next == 0 {
		s.next = now + FirstSave
	}
	changed := s.serving != serving
	s.serving = serving
	switch {
	case serving && changed:
		s.interval, s.next = FirstSave, now+FirstSave
	case now < s.next:
		return changed
	default:
		s.interval = min(SlowestSave, 2*s.interval)
		s.next = now + max(FirstSave, s.interval)
	}
	return true
}

// Next returns when Due will next be true, unless the node begins to serve or stops sooner.
func (s *Schedule) Next() time.Duration { return s.next }
