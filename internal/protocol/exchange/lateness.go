package exchange

import "time"

const (
	// latenessReplies is about how many replies lateness is averaged over.
	latenessReplies = 32
	// Requests that were sent within one cohortTime are compared with each other. So many cohorts cover the longest wait.
	cohortTime, cohorts = 500 * time.Millisecond, 16
)

// lateness finds the share of recent requests that were settled after the first wait. Attackers can hold their
// replies and send them together. So those that are read together weigh the same, whichever comes last.
// And a late one raises the share only up to that among the requests of its own time.
type lateness struct {
	share   float64
	cohorts [cohorts]cohort
	// Of the replies that were read at one time, so many were late. They have replaced a part of the share from before.
	at                          time.Duration
	replies, late, part, before float64
}

type cohort struct {
	number        time.Duration
	replies, late float64
}

func (l *lateness) note(now, sent time.Duration, late bool) {
	number := sent / cohortTime
	c := &l.cohorts[uint64(number)%cohorts]
	if c.number != number {
		*c = cohort{number: number}
	}
	if now != l.at {
		l.at, l.before, l.replies, l.late, l.part = now, l.share, 0, 0, 0
	}
	l.replies++
	if c.replies++; late {
		if c.late++; l.share < c.late/c.replies {
			l.late++
		} else {
			l.late += c.late / c.replies
		}
	}
	l.part += (1 - l.part) / latenessReplies
	l.share = l.before + l.part*(l.late/l.replies-l.before)
}
