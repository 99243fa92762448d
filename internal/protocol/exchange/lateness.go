package exchange

import "time"

const (
	// latenessReplies is about how many replies lateness is averaged over.
	latenessReplies = 32
	// Requests that were sent within one cohortTime are compared with each other. So many cohorts cover the longest wait.
	cohortTime, cohorts = 500 * time.Millisecond, 16
)

// lateness finds the share of recent requests that were settled after the first wait. Attackers can hold their
// replies and send them together. So a late one raises that only up to the share among the requests of its own time.
type lateness struct {
	share   float64
	cohorts [cohorts]cohort
}

type cohort struct {
	number        time.Duration
	replies, late float64
}

func (l *lateness) note(sent time.Duration, late bool) {
	number := sent / cohortTime
	c := &l.cohorts[uint64(number)%cohorts]
	if c.number != number {
		*c = cohort{number: number}
	}
	if c.replies++; !late {
		l.share -= l.share / latenessReplies
		return
	}
	c.late++
	l.share = max(l.share, min(l.share+(1-l.share)/latenessReplies, c.late/c.replies))
}
