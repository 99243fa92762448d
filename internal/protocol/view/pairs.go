package view

import "time"

// Two callers that can't be told apart share a client, and if each keeps the usual rhythm they take turns. Each then
// has every other round. So if a seat always comes again after an odd number of rounds, it comes to the other
// caller, and to the same one only after twice that. To a single caller that is as fast, this makes no difference.

const (
	// A client may be two if its rounds are on average about half of the usual interval apart.
	leastPairGap, mostPairGap = 100 * time.Millisecond, 170 * time.Millisecond
	// gapMemory is over how many rounds that is taken.
	gapMemory = 8
)

// rhythm is when a client's last round was dealt, and how far apart they have lately been.
type rhythm struct{ last, gap time.Duration }

func (r *rhythm) note(now time.Duration) {
	r.last, r.gap = now, r.gap+(min(now-r.last, time.Second)-r.gap)/gapMemory
}

// outOfTurn reports whether a seat should wait a round, since this one would give it to the caller that had it last.
func (c *Client) outOfTurn(t *turn) bool {
	return c.rhythm.gap >= leastPairGap && c.rhythm.gap <= mostPairGap && c.habit.size == usualRound &&
		t.counts && t.since(c)%(2*usualRound) == 0
}
