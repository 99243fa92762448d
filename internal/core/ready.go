package core

import (
	"time"

	"github.com/tessellate/peersample/internal/reach"
)

const (
	// slowestFill is a little over the slowest round trip that a node allows for.
	slowestFill = 3750 * time.Millisecond
	// After firstDraws a node knows what share of its draws is answered.
	firstDraws = 5 * time.Second
	// probeDraws prove a reach that is a fifth over the threshold.
	probeDraws = 100
	// A node that has never reached enough says that it is cut off after joinTime.
	joinTime = 20 * time.Second

	// After longStall without an Advance the schedule starts afresh, and after
	// longSleep the memory is as doubtful as one read from disk.
	longStall = 8 * time.Second
	longSleep = 2 * time.Minute
)

// phase is how far a node is from serving.
type phase uint8

const (
	// catchingUp: the memory may lack much of the network.
	catchingUp phase = iota
	// cutOff: too few prefixes answer.
	cutOff
	// filling: every slot is being drawn afresh from a memory that is fair.
	filling
	serving
)

// readiness decides when a node may serve.
type readiness struct {
	phase phase
	// rooted says that a seed has answered, and footing that one has been matched.
	// A reach that attackers alone could not make up gives both.
	rooted, footing bool
	// accepted says that the operator has vouched for whatever is in reach.
	accepted bool
	// warnings counts the views in which peers have told a newcomer of a split.
	warnings int
	rumour   rumour
	// rusty says that the saved memory has proved mostly dead. Until the node has
	// caught up, a new host in a known prefix then counts as much as a new prefix.
	rusty bool
	// entered is when the phase began, and contact when the node became rooted.
	entered, contact Instant
	// probed is when the node last made a burst of draws to measure its reach, and probedSize its memory then.
	probed     Instant
	probedSize int
	// blindUntil ends the wait for seeds of a node with no measure of the network's size.
	blindUntil Instant
	ticks      int
	// fairSize is the memory's size when the node last began to serve.
	fairSize int
	formerSize
	probation
	// refusing and changed are what Status reports.
	refusing bool
	changed  Instant
}

func (c *Core) enter(p phase) {
	c.phase, c.entered = p, c.now
	c.paceDraws()
}

// rejoin makes the node prove its memory before it serves again.
func (c *Core) rejoin() {
	c.enter(catchingUp)
	c.contact, c.blindUntil, c.accepted = c.now, c.now, false
	if c.cfg.MinPrefixes == 0 && !c.rooted {
		c.blindUntil += blindPatience
	}
	c.rumour = rumour{}
	c.halfReached, c.probed, c.probedSize = never, c.now-joinTime, c.pool.Len()
	c.reseedAll()
	c.startCrawl()
	c.startTrial()
	for i := range c.seeds {
		c.seeds[i].retry, c.seeds[i].matched = 0, false
	}
	if !c.refusing {
		c.refusing, c.changed = true, c.now
	}
}

// wake handles a gap in which the node did not run.
func (c *Core) wake(gap time.Duration) {
	switch {
	case gap > longSleep:
		c.rememberSize(c.reach.Usual(), gap)
		c.rooted, c.footing, c.restored = false, false, c.pool.Len()
		c.reach.Resume(c.now, gap)
		c.rejoin()
	case c.phase >= filling:
		c.refill()
	default:
		c.reseedAll()
	}
	c.renew()
}

// measure takes the readings of each second.
func (c *Core) measure() {
	c.reach.Update(c.now, c.phase == serving)
	c.ticks++
	c.rusty = c.phase < filling && (c.rusty || c.lastUsual > 0 && c.now-c.contact < joinTime && c.now-c.entered > firstDraws && c.reach.Deaf())
	if refusing := !c.Serving(c.now); refusing != c.refusing {
		c.refusing, c.changed = refusing, c.now
	}
}

func (c *Core) reviewReadiness() {
	c.probeReach()
	enough := c.reach.Verdict() == reach.Enough
	switch c.phase {
	case catchingUp:
		if !c.footing && c.needsNoSeed() {
			c.rooted, c.footing = true, true
		}
		// Whoever calls unasked may be all attackers, so only a root counts as contact.
		stranded := !c.rooted && c.hasSeeds()
		if stranded && c.lastUsual == 0 {
			c.contact = c.now
		}
		switch {
		case c.fallsShort() && !c.crawling() && c.now-c.probed > firstDraws:
			c.enter(cutOff)
		case c.warned():
			c.reviewWarning()
		case enough && !stranded && c.caughtUp():
			c.refill()
		}
	case cutOff:
		if enough {
			if c.now-c.entered > shortDowntime {
				c.startTrial()
			}
			c.enter(catchingUp)
			c.renew()
			// A crawl that has only just ended need not be made again.
			if c.now-c.probed > 2*firstDraws {
				c.startCrawl()
			}
		}
	case filling, serving:
		switch {
		case c.reach.Verdict() == reach.TooFew:
			c.rememberSize(c.reach.Usual(), 0)
			c.enter(cutOff)
		case c.outgrown():
			c.rejoin()
		case c.phase == serving || !c.filled() || !c.reach.BorneOut():
			// A split may have begun since the verdict, hence the last test.
		case c.now-c.entered < slowestFill && (c.viewWarns() || c.suspects() && c.heedsWarnings()):
			// Until the slowest replies are in, attackers are more than their share of the view.
		case c.viewWarns():
			c.heedWarning()
		default:
			c.serve()
		}
	}
}

func (c *Core) serve() {
	c.enter(serving)
	clear(c.recent[:])
	c.warnings, c.onProbation = 0, c.onProbation || c.heedsWarnings()
	// A snapshot taken now must already say what is usual.
	c.reach.Learn(1)
	c.renewSize()
}

// probeReach measures a memory that a crawl has grown, as that winds down. The
// usual draws would take seconds more.
func (c *Core) probeReach() {
	size := c.pool.Len()
	if c.phase < filling && c.credit < maxCredit-leastCredit && size > c.probedSize+c.probedSize/8 &&
		size > smallMemory && float64(size) > c.reach.Required() && !c.vouchedFor() {
		c.probed, c.probedSize = c.now, size
		c.tries += probeDraws
	}
}

func (c *Core) fallsShort() bool {
	return c.reach.Verdict() == reach.TooFew && c.now-c.contact > joinTime
}

// filled reports whether the first draws are in. Attackers answer first, so a
// view that is still partly empty waits until even the slowest reply has come.
func (c *Core) filled() bool {
	holders := 0
	for range c.sightings(0) {
		holders++
	}
	waited := c.now - c.entered
	return waited >= slowestFill || waited >= lead && 5*holders >= 4*len(c.slots)
}

// refill drops every holder, since they were drawn from a memory that was not
// fair. Too few to serve from are left, so that the refusal can count them.
func (c *Core) refill() {
	c.enter(filling)
	c.footing = true
	c.fairSize = c.pool.Len()
	if c.fairSize >= MinPeers {
		for i := range c.slots {
			// They are all that a caller can be told of until the slots are full.
			c.noteFormer(i)
			c.view.Seat(i, &Peer{})
		}
	}
	c.reseedAll()
}

// ResetReach accepts the network now in reach as the usual one, even if
// seeds are silent.
func (c *Core) ResetReach(now Instant) {
	c.now, c.formerSize = now, formerSize{lastUsual: c.reach.Live()}
	if c.pool.Len() > 0 {
		c.rooted, c.accepted, c.warnings, c.onProbation = true, true, 0, false
	}
	c.reach.Reset(now)
}
