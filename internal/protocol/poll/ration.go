package poll

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// If every node dropped half of its queries, hardly a poll would reach its quorum. So the load falls at its
// source: a node makes fewer polls while too many of its ballots are strained, which they are if either end
// was overloaded. Its own lateness would not do alone. The nodes that are asked most run short first, and
// most of their callers have CPU to spare. Attackers would like to slow the node down. But a peer speaks only
// for its own ballots, and those are compared with all that were asked for at the same time, whenever they settle.
// So attackers count for no more than their share.

const (
	strainedShare = 0.25
	// An overloaded peer's vote that has come all the same counts for less. Some peers are late whatever their load.
	cameWeight = 0.5
	// Ballots are weighed once in reviewTime, or in longestReview if they are under leastBallots. Those that are lacking count as unstrained.
	reviewTime, longestReview, leastBallots = 250 * time.Millisecond, time.Second, 60
	// In a second, the ration changes by a gain times the distance from strainedShare: by +15% at most, or -75%.
	gain, cutGain = 0.6, 1.0
	// After hasteAfter without strain it doubles twice a second, and after calmTime it ends.
	hasteAfter, hasteGain, calmTime = 4 * time.Second, 1.6, 8 * time.Second
	// It is at least leastRation queries a second, and ownShare of the node's replies, so that no flood can take it all.
	leastRation, ownShare = 20, 0.25
	// Peers alone can't take a node under the usualPace. But a review comes too late for a sudden load, so while its steps are late again and again it asks no faster.
	usualPace = 80
	// However large the rounds, a poll is owed once in usualGap, or in longestGap if the node itself is short of CPU.
	usualGap, longestGap = time.Second / 4, time.Second
	// The node may be leastAhead queries ahead of its ration, and for a caller usualPace more in each second since its last poll, up to longestWait.
	// So callers take turns, and a schedule can make up for the polls that it has missed.
	leastAhead, longestWait = 50, time.Second
	// mostStraining bounds the peers that are remembered as overloaded.
	mostStraining = 2048
)

// ErrOverloaded is returned by Start for the polls beyond the node's ration.
var ErrOverloaded = errors.New("overloaded: this node or many of its peers are short of CPU, so it makes fewer polls than it is asked for")

// ration is how many polls the node makes.
type ration struct {
	// rate is in queries a second, or zero for no limit. It is never under least.
	rate, least float64
	// The node had sent ahead queries beyond the rate, at caughtUp. The next poll is owed at owedAt, whatever the rate.
	ahead            float64
	caughtUp, owedAt time.Duration
	// served has when each caller last had a poll.
	served map[Owner]time.Duration
	// reviewed is the end of the last cohort that was reviewed, and strainedAt that of the last that was strained.
	reviewed, strainedAt time.Duration
	// straining has the peers whose last vote said that they were overloaded. Those that are worst off give fewest votes.
	straining map[prefix.Host]bool

	// New polls join filling. The earlier cohorts wait for their polls to end, the oldest first.
	filling *cohort
	waiting []*cohort
	// replies is the node's count when filling began.
	replies uint64
}

// cohort is the polls that began in one span of time. They are reviewed together.
type cohort struct {
	from, until time.Duration
	// open counts the polls that have not ended, queries the ballots of all, and replies those that the node has given in the span.
	open, queries int
	replies       uint64
	strained      float64
}

// room returns how much more of it could be strained.
func (c *cohort) room() float64 {
	return strainedShare - c.strained/float64(max(c.queries, leastBallots))
}

func newRation(now time.Duration) ration {
	return ration{served: map[Owner]time.Duration{}, straining: map[prefix.Host]bool{}, caughtUp: now, owedAt: now, strainedAt: now - calmTime, reviewed: now, filling: &cohort{from: now}}
}

// allowance returns how many queries a second the node may send at present, or zero for any number.
func (c *Core) allowance(now time.Duration) float64 {
	r := &c.ration
	if pressed := max(usualPace, r.least); c.steps.lateAgain(now) && (r.rate == 0 || pressed < r.rate) {
		return pressed
	}
	return r.rate
}

// Any caller can be a new process, client or user for each poll. So those who have had no poll wait as one, under this key.
var newCallers = Owner{User: new(int)}

// payer returns the key under which a caller waits, and for how long it has.
func (r *ration) payer(now time.Duration, o Owner) (key Owner, waited time.Duration) {
	o.First = false
	for _, key := range []Owner{o, newCallers} {
		if at, served := r.served[key]; served {
			return key, min(now-at, longestWait)
		}
	}
	return newCallers, longestWait
}

func mostAhead(waited time.Duration) float64 { return leastAhead + usualPace*waited.Seconds() }

// withinRation returns ErrOverloaded if the node is too far ahead of its ration for this caller.
func (c *Core) withinRation(now time.Duration, o Owner) error {
	r := &c.ration
	if c.catchUp(now); r.ahead == 0 {
		return nil
	}
	if _, waited := r.payer(now, o); r.ahead <= mostAhead(waited) || now >= r.owedAt-waited/4 {
		return nil
	}
	c.Counters.OverloadedPolls++
	if now < c.steps.overloadedAt+calmTime || c.steps.overdue(now) {
		c.strain.cpu = now + bottleneckTime
	} else {
		c.strain.peers = now + bottleneckTime
	}
	return ErrOverloaded
}

func (c *Core) spendRation(now time.Duration, p *Poll) {
	p.cohort = c.ration.filling
	p.cohort.open++
	p.cohort.queries += len(p.Ballots)
	r, gap := &c.ration, usualGap
	if c.allowance(now) == 0 {
		return
	}
	if c.shortOfCPU(now) {
		gap = longestGap
	}
	own, queries := p.request.Owner, float64(len(p.Ballots))
	key, _ := r.payer(now, own)
	own.First = false
	r.served[key], r.served[own] = now, now
	r.ahead, r.owedAt = min(r.ahead, mostAhead(longestWait)+queries)+queries, min(max(r.owedAt, now), now+usualGap)+gap
}

// catchUp counts the time that has passed.
func (c *Core) catchUp(now time.Duration) {
	r, rate := &c.ration, c.allowance(now)
	if r.ahead, r.caughtUp = max(r.ahead-rate*(now-r.caughtUp).Seconds(), 0), now; rate == 0 {
		r.ahead = 0
	}
}

func (c *Core) shortOfCPU(now time.Duration) bool { return c.steps.overloadedAt >= now-longestReview }

// hear takes a vote's word on whether its peer is overloaded.
func (r *ration) hear(peer prefix.Host, overloaded bool) {
	if !overloaded {
		if len(r.straining) > 0 { // it seldom has any, and the map's code is cold
			delete(r.straining, peer)
		}
		return
	}
	if len(r.straining) == mostStraining {
		clear(r.straining)
	}
	r.straining[peer] = true
}

// weigh follows a vote that has come, or is missing.
func (c *Core) weigh(b *Ballot, came bool) {
	switch straining := len(c.ration.straining) > 0 && c.ration.straining[b.peer.Host]; {
	case c.steps.overloaded, straining && !came:
		b.poll.cohort.strained++
	case straining:
		b.poll.cohort.strained += cameWeight
	}
}

// reviewRation begins a new cohort if it is time to, and reviews those whose polls have ended.
func (c *Core) reviewRation(now time.Duration) {
	c.catchUp(now)
	r := &c.ration
	if span := now - r.filling.from; span >= longestReview || span >= reviewTime && r.filling.queries >= leastBallots {
		r.filling.until, r.filling.replies = now, c.Counters.Replies-r.replies
		r.waiting, r.filling, r.replies = append(r.waiting, r.filling), &cohort{from: now}, c.Counters.Replies
		maps.DeleteFunc(r.served, func(_ Owner, at time.Duration) bool { return now-at > calmTime })
	}
	// Strain only grows, and how much there is does not matter until there is a ration.
	for len(r.waiting) > 0 && (r.waiting[0].open == 0 || r.rate == 0 && r.waiting[0].room() < 0) {
		r.review(r.waiting[0], c.shortOfCPU(now))
		r.waiting = slices.Delete(r.waiting, 0, 1)
	}
}

// review sets the rate by how a cohort has fared.
func (r *ration) review(polls *cohort, shortOfCPU bool) {
	span, calm := polls.until-polls.from, polls.until-r.strainedAt
	room := polls.room()
	used, seconds := float64(polls.queries)/span.Seconds(), min(span, longestReview).Seconds()
	if r.least = max(leastRation, ownShare*float64(polls.replies)/span.Seconds()); !shortOfCPU {
		r.least = max(r.least, usualPace)
	}
	switch {
	case room < 0 && r.rate == 0 && r.strainedAt == r.reviewed: // one alone may be a burst, or chance
		r.rate = max(used, r.least)
	case r.rate == 0, room >= 0 && calm >= calmTime:
		r.rate = 0
	case room < 0:
		r.rate = max(min(r.rate, 2*used)*(1+cutGain*room*seconds), r.least)
	case calm < hasteAfter:
		r.rate *= 1 + gain*room*seconds
	default:
		r.rate *= 1 + hasteGain*seconds
	}
	if r.reviewed = polls.until; room < 0 {
		r.strainedAt = polls.until
	}
}
