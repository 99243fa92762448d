package exchange

import "time"

// latenessReplies is about how many replies lateness is averaged over.
const latenessReplies = 32

// lateness is the share of the latest replies that took a repeat. Those
// that are read together weigh the same, or attackers would count for more by coming last.
type lateness struct {
	share float64
	// Of the replies that were read at one time, so many were late. They have replaced a part of the share from before.
	at                          time.Duration
	replies, late, part, before float64
}

func (l *lateness) note(now time.Duration, late bool) {
	if now != l.at {
		*l = lateness{at: now, before: l.share}
	}
	if l.replies++; late {
		l.late++
	}
	l.part += (1 - l.part) / latenessReplies
	l.share = l.before + l.part*(l.late/l.replies-l.before)
}
