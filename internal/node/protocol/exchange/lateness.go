package exchange

import (
	"slices"
	"time"
)

const (
	// latenessReplies is about how many replies lateness is averaged over.
	latenessReplies = 32
	// The requests of one second are a cohort, and so many cover the longest wait.
	cohorts = 8
	// Attackers can hold their replies and send them together. But they are under leastLateShare of a large cohort.
	leastLateShare = 0.25
)

// lateness is the share of the latest replies that took a repeat. Those
// that are read together weigh the same, or attackers would count for more by coming last.
type lateness struct {
	share   float64
	cohorts [cohorts]cohort
	// Of the replies that were read at one time, so many were late. They have replaced a part of the share from before.
	at                          time.Duration
	replies, late, part, before float64
}

type cohort struct {
	second        time.Duration
	replies, late float64
}

// reaches reports whether the share is so high, and not just by the timing of a few peers.
func (l *lateness) reaches(share float64) bool {
	return l.share >= share && slices.ContainsFunc(l.cohorts[:], func(c cohort) bool { return c.late > leastLateShare*c.replies })
}

func (l *lateness) note(now, sent time.Duration, late bool) {
	c := &l.cohorts[uint64(sent/time.Second)%cohorts]
	if c.second != sent/time.Second {
		*c = cohort{second: sent / time.Second}
	}
	if now != l.at {
		*l = lateness{at: now, before: l.share, cohorts: l.cohorts}
	}
	if l.replies, c.replies = l.replies+1, c.replies+1; late {
		l.late, c.late = l.late+1, c.late+1
	}
	l.part += (1 - l.part) / latenessReplies
	l.share = l.before + l.part*(l.late/l.replies-l.before)
}
