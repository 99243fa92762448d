package poll

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Only honest peers lose packets, so each lost vote raises the attackers' share of those counted. So silent peers
// are asked again, twice. If most of a round is silent the link may only be slow, or full, or the network may
// have split. Such a round is asked again just once, after a third of its timeout, and not
// if the node has measured a queue on its link, or the timeout is under a far peer's round trip.

const (
	// longestPatience is the round trip to the far side of the world, and a peer's gathering. A peer that is
	// silent for so long, or for three fifths of a shorter timeout, is asked again.
	longestPatience = 300*time.Millisecond + GatherTime
	// maxRepeats is how often. Three tries lose a vote under once in a hundred times even at 10% loss.
	maxRepeats = 2
	// A policer drops the end of a burst. If a sixth of all peers are silent or far, chance silences
	// a poll's last cutTail once in 50,000 polls.
	cutTail = 6
)

// patience is how long after a poll's start its silent peers are first thought of.
func (r *Request) patience() time.Duration { return min(r.Timeout*3/5, longestPatience) }

// mostlySilent reports whether more than half of a poll's ballots, and of two or more, are open.
func (p *Poll) mostlySilent() bool { return len(p.Ballots)-len(p.Settled) > (len(p.Ballots)+1)/2 }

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
	waited, timeout := p.due-p.began, p.request.Timeout
	if waited <= longestPatience && len(p.Settled) > 0 {
		c.uplink.gauge.hear(now)
	}
	lastChance := p.repeats == 0 && waited >= timeout/3
	if !p.mostlySilent() || lastChance && timeout > longestPatience && !c.LinkStrained() && !c.uplink.gauge.queued(c.uplink.limited(now)) {
		c.askSilent(p)
	}
	next := (now - p.began) * 3 / 2
	switch {
	case p.repeats == maxRepeats, p.repeats == 0 && lastChance:
		next = timeout
	case p.repeats > 0:
		// A far peer ignores a repeat that has crossed its reply, so the last one waits if there is time.
		next = max(next, timeout/2)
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
