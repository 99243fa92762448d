package poll

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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
	leastRation, ownShare = 48, 0.25
	// Peers alone can't take a node under the usualRate. But a review comes too late for a sudden load, so while its steps are late again and again it asks no faster.
	usualRate = 80
	// However large the rounds, a poll is owed once in usualGap, or in longestGap if the node itself is short of CPU. It may come owedEarly,
	// and those of a second may come together.
	usualGap, longestGap, owedEarly = time.Second / 4, time.Second, usualGap / 2
	// mostAhead is how many queries a client may be ahead of its share: those of the polls that a schedule makes up for.
	mostAhead = 60
	// mostStraining bounds the peers that are remembered as overloaded.
	mostStraining = 2048
)

// ErrOverloaded is returned by Start for the polls beyond the node's ration.
var ErrOverloaded = errors.New("overloaded: this node or many of its peers are short of CPU, so it makes fewer polls than it is asked for")

// ration is how many polls the node makes.
type ration struct {
	// rate is in queries a second, or zero for no limit. It is never under least.
	rate, least float64
	// ahead has how many queries each client had sent beyond its share, at caughtUp. Those that are ahead share the rate evenly.
	ahead    map[Owner]float64
	caughtUp time.Duration
	callers  map[Owner]stay
	// owedAt is when the next poll is owed, whatever the rate. It is kept for one client until turnEnds.
	owedAt, turnEnds time.Duration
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
	return ration{ahead: map[Owner]float64{}, callers: map[Owner]stay{}, straining: map[prefix.Host]bool{}, caughtUp: now, owedAt: now, turnEnds: now, strainedAt: now - calmTime, reviewed: now, filling: &cohort{from: now}}
}

// allowance returns how many queries a second the node may send at present, or zero for any number.
func (c *Core) allowance(now time.Duration) float64 {
	r := &c.ration
	if pressed := max(usualRate, r.least); c.steps.lateAgain(now) && (r.rate == 0 || pressed < r.rate) {
		return pressed
	}
	return r.rate
}

// Share returns how many queries a second the ration leaves each client at present, or zero for any number.
func (c *Core) Share(now time.Duration) float64 {
	return c.allowance(now) / float64(max(len(c.ration.ahead), 1))
}

// withinRation returns ErrOverloaded if a client has had its share for now.
func (c *Core) withinRation(now time.Duration, o Owner) error {
	owed := now >= c.ration.owedAt-owedEarly
	c.catchUp(now)
	if c.ration.noteCaller(now, o); len(c.ration.ahead) == 0 {
		return nil
	}
	if o = c.payer(now, o); owed && c.ration.ahead[o] > mostAhead {
		c.ration.forgive(now)
	}
	// The client whose turn it is may not be asking, and a node with CPU to spare does not wait to see.
	if c.ration.ahead[o] <= mostAhead || owed && !c.shortOfCPU(now) {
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
	if c.shortOfCPU(now) {
		gap = longestGap
	}
	r.owedAt, r.turnEnds = min(max(r.owedAt, now+gap-time.Second)+gap, now+gap+usualGap), now
	if c.allowance(now) > 0 {
		o, queries := c.payer(now, p.request.Owner), float64(len(p.Ballots))
		r.ahead[o] = min(r.ahead[o], mostAhead+queries) + queries
	}
}

// forgive gives all clients as much as lets one more of them poll, so that they take the owed polls in turn. That one has usualGap to ask.
func (r *ration) forgive(now time.Duration) {
	if now < r.turnEnds {
		return
	}
	least := math.Inf(1)
	for _, ahead := range r.ahead {
		if ahead > mostAhead {
			least = min(least, ahead)
		}
	}
	for o, ahead := range r.ahead {
		if ahead > mostAhead {
			r.ahead[o] = ahead - least + mostAhead
		}
	}
	r.turnEnds = now + usualGap
}

func (c *Core) shortOfCPU(now time.Duration) bool { return c.steps.overloadedAt >= now-longestReview }

// catchUp gives the clients that are ahead their shares of the time that has passed.
func (c *Core) catchUp(now time.Duration) {
	r, passed := &c.ration, now-c.ration.caughtUp
	if r.caughtUp = now; len(r.ahead) == 0 {
		return
	}
	rate := c.allowance(now)
	share := rate * passed.Seconds() / float64(len(r.ahead))
	for o := range r.ahead {
		if r.ahead[o] -= share; r.ahead[o] <= 0 || rate == 0 {
			delete(r.ahead, o)
		}
	}
}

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
		r.forgetCallers(now)
	}
	// Strain only grows, and how much there is does not matter until there is a ration.
	for len(r.waiting) > 0 && (r.waiting[0].open == 0 || r.rate == 0 && r.waiting[0].room() < 0) {
		r.review(r.waiting[0], c.steps.behindAt >= now-longestReview)
		r.waiting = slices.Delete(r.waiting, 0, 1)
	}
}

// review sets the rate by how a cohort has fared. Only a node that has just been behind by a whole usualGap goes under
// the usualRate. Shorter waits for a core cost no vote, and fewer polls would hardly shorten them.
func (r *ration) review(polls *cohort, behind bool) {
	span, calm := polls.until-polls.from, polls.until-r.strainedAt
	room := polls.room()
	used, seconds := float64(polls.queries)/span.Seconds(), min(span, longestReview).Seconds()
	if r.least = max(leastRation, ownShare*float64(polls.replies)/span.Seconds()); !behind {
		r.least = max(r.least, usualRate)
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
