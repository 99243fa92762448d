package poll

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// Only honest peers lose packets, so each lost vote raises the attackers' share of those counted, and
// silent peers are asked again. But if most are silent, the link may be slow or full, and more packets
// would add to that. Such a round is given longer. Only on a link that has just been working is it
// asked again, since a router's new mapping also silences a whole round, and nothing else repairs that.

const (
	// longestPatience is the round trip to the far side of the world, and a peer's gathering. A peer that is
	// silent for so long, or for three fifths of a shorter timeout, is asked again.
	longestPatience = 300*time.Millisecond + GatherTime
	// maxRepeats is how often. Three tries lose a vote under once in a hundred times even at 10% loss.
	maxRepeats = 2
	// trustTime covers the polls that are under way when a link falls silent.
	trustTime = longestPatience
	// A policer drops the end of a burst. If a sixth of all peers are silent or far, chance silences
	// a poll's last cutTail once in 50,000 polls.
	cutTail = 6
)

// patience is how long after a poll's start its silent peers are first thought of.
func (r *Request) patience() time.Duration { return min(r.Timeout*3/5, longestPatience) }

// mostly reports whether more than half of a poll's ballots, and of two or more, are such.
func (p *Poll) mostly(such func(*Ballot) bool) bool {
	count := 0
	for i := range p.Ballots {
		if such(&p.Ballots[i]) {
			count++
		}
	}
	return count > (len(p.Ballots)+1)/2
}

// tail finds out whether the last queries of one poll were lost. It outlasts a short poll, whose replies may only
// be late: spacing makes them so, and would otherwise be its own cause.
type tail struct {
	watched bool
	nonces  [cutTail]wire.Nonce
	due     time.Duration
}

// watch takes a poll whose last peers are all silent, unless it has one.
func (t *tail) watch(p *Poll) {
	first := len(p.Ballots) - cutTail
	if t.watched || first < 0 || slices.ContainsFunc(p.Settled, func(position int) bool { return position >= first }) {
		return
	}
	t.watched, t.due = true, p.began+longestPatience
	for i := range t.nonces {
		t.nonces[i] = p.Ballots[first+i].nonce
	}
}

func (t *tail) hear(nonce wire.Nonce) { t.watched = t.watched && !slices.Contains(t.nonces[:], nonce) }

// lost reports, once, that none of them has been heard from for the longest round trip.
func (t *tail) lost(now time.Duration) bool {
	lost := t.watched && now >= t.due
	t.watched = t.watched && !lost
	return lost
}

// BurstCut reports whether the last Advance found a reading high, or that a poll had lost the end of its queries. The driver then spaces its packets.
func (c *Core) BurstCut() bool { return c.burstCut }

// repeat asks the silent peers again if that is wise, and sets when the poll is next due.
func (c *Core) repeat(now time.Duration, p *Poll) {
	c.tail.watch(p)
	waited, half := now-p.began, p.request.Timeout/2
	next := waited * 3 / 2
	// A round that was mostly silent at half its timeout is on a slow link, whatever has come since.
	silent := p.mostly(func(b *Ballot) bool { return !b.settled }) || p.repeats == 0 && p.due-p.began > max(half, longestPatience)
	switch {
	case !silent:
		c.askSilent(p)
		if waited <= longestPatience+GatherTime {
			c.trustedUntil = Never
		}
	case p.repeats == 0 && now < c.trustedUntil && p.request.Timeout > longestPatience:
		c.askSilent(p)
		c.trustedUntil = min(c.trustedUntil, now+trustTime)
	case waited < half || now+longestPatience > p.deadline():
	case p.repeats > 0, len(p.Settled) == 0 && p == c.open[len(c.open)-1]: // no later poll can find that the link is back
		c.askSilent(p)
	}
	switch {
	case p.repeats == maxRepeats:
		next = p.request.Timeout
	case p.repeats == 0 && waited >= half:
		// Another poll may yet show that the link works, while there is time for a round trip.
		if next = waited + longestPatience; next+longestPatience > p.request.Timeout {
			next = p.request.Timeout
		}
	case p.repeats == 0:
		next = min(next, half)
	default:
		// A far peer ignores a repeat that has crossed its reply, so the last one waits if there is time.
		next = max(next, half)
	}
	p.due = min(p.began+next, p.deadline())
}

func (c *Core) askSilent(p *Poll) {
	p.repeats++
	for i := range p.Ballots {
		if b := &p.Ballots[i]; !b.settled {
			c.Counters.RepeatedQueries++
			c.ask(b)
		}
	}
}
