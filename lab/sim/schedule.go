package sim

import "time"

const (
	firstSave   = 30 * time.Second
	slowestSave = 5 * time.Minute
)

// schedule is the library's timetable of saves.
type schedule struct{ next, interval time.Duration }

func (s *schedule) Next() time.Duration { return s.next }

func (s *schedule) Due(now time.Duration, serving bool) bool {
	if s.next == 0 && !serving {
		s.next = now + firstSave
	}
	if now < s.next && (!serving || s.interval != 0) {
		return false
	}
	if serving {
		s.interval = min(slowestSave, max(firstSave, 2*s.interval))
	}
	s.next = now + max(firstSave, s.interval)
	return true
}
