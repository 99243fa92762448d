package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
)

const (
	// A list with over fewPrefixes of news shows that there is more to find: honest gossip
	// seldom has as many. The memory grows fast if that is also one of its hosts in fastRatio.
	// Either holds for dryTime, which is a few round trips.
	fewPrefixes = 8
	fastRatio   = 5
	dryTime     = 3 * time.Second
	// A node asks for long lists until none has had that much news for longListTime. A third of
	// all lists are lies, or fail their audit, and short ones seldom show that more is missing.
	longListTime = 10 * time.Second
	// Attackers are up to an eighth of the floor, so a node is safe from their silence at amplyFloor times it.
	amplyFloor = 1.14
	// After staleTime without enough prefixes, in a split or asleep, a node looks for news before it serves.
	staleTime = 2 * time.Minute
	// It does so sooner if lists bring new hosts for movedShare of the prefixes that it needs.
	movedShare = 0.1

	// While there is news, a node pulls once a second for each prefixesPerPull of its network.
	// A sweep wastes fewer lists, so it asks each sector once in sweepTime. In a launch all nodes sweep together.
	prefixesPerPull = 640
	sweepTime       = 5 * time.Second
	// leastPace is the pace in a small network, and of a node that is stuck. MostPace
	// is that of a memory that is full.
	leastPace = 1
	mostPace  = 40
	// News from a peer that has caught up earns earnedPulls on top.
	earnedPulls = 2
	// spareTime of pace can be saved up, for the first lists.
	spareTime = 2 * time.Second
	// maxLeads is about two seconds of the fastest crawl.
	maxLeads = 48
	// findWorth is that of a lead that came with only its own prefix.
	findWorth = 1
)

// crawl pulls more lists than gossip does, while the node has much to learn.
//
// Attackers are met first, and want to keep the crawl to themselves. But a list passes
// only if its hosts answer, and they have few live prefixes to name. So the crawl goes on
// to the hosts of the lists that brought most.
//
// Where peers keep sectors it sweeps those instead, and leads are for a node that is stuck.
//
// News from a peer that has caught up earns more pulls than the pace allows.
// So in a running network the crawl doubles with each round trip.
type crawl struct {
	// leads are peers to pull, the most promising first.
	leads []lead
	// credit is how many may be pulled, as of paced.
	credit float64
	paced  time.Duration
	// found is when a list last had over fewPrefixes of news, grew when the memory
	// last grew fast, and met when the node last had enough prefixes.
	found, grew, met time.Duration
	// served is the last step at which the node served.
	served time.Duration
	// moved counts the hosts that lists have added to known prefixes since then.
	moved float64
}

// lead is a peer that has just answered. Its worth is the number of new prefixes that it came with.
type lead struct {
	exchange.Contact
	worth int
}

func newCrawl(now time.Duration) crawl { return crawl{paced: now, found: now, grew: now, met: now} }

// end stops the crawl, until a list brings news again.
func (c *crawl) end(now time.Duration) {
	c.found, c.grew, c.leads, c.credit = now-dryTime, now-dryTime, nil, 0
}

// addLead puts a peer before the older leads of the same worth.
func (c *crawl) addLead(peer exchange.Contact, worth int) {
	for i := range c.leads {
		if c.leads[i].Host == peer.Host {
			c.leads = slices.Delete(c.leads, i, i+1)
			break
		}
	}
	at, _ := slices.BinarySearchFunc(c.leads, worth, func(l lead, worth int) int { return worth - l.worth })
	c.leads = slices.Insert(c.leads, at, lead{peer, worth})
	c.leads = c.leads[:min(len(c.leads), maxLeads)]
}

// Learning reports whether the memory is still growing fast, or may be about to.
func (l *Learner) Learning() bool { return l.growing() && !l.inShortCut() || l.stale() }

// Joining reports whether the node has yet to serve, and still finds prefixes.
func (l *Learner) Joining() bool { return !l.hasServed && l.crawling() }

// growing reports whether a recent list was largely news.
func (l *Learner) growing() bool { return l.x.Now()-l.crawl.grew < dryTime }

// finding reports whether a recent list had more news than gossip usually has.
func (l *Learner) finding() bool { return l.x.Now()-l.crawl.found < dryTime }

// wantsLongLists reports whether the node still lacks enough prefixes to prefer them to relayed callers.
func (l *Learner) wantsLongLists() bool {
	return !l.need.Met || l.x.Now()-l.crawl.found < longListTime
}

// crawling reports whether there is news that is worth the pace. Until the node serves with room to spare, even a trickle is.
func (l *Learner) crawling() bool {
	return !l.inShortCut() && (l.growing() || l.hurry.runs && l.hurries() || l.finding() && (!l.need.Serving || l.nearFloor() && !l.need.Choked))
}

// nearFloor reports whether the node knows too few live prefixes to go on serving if the attackers fell silent.
func (l *Learner) nearFloor() bool {
	return l.need.Answering*l.memory.Population() < amplyFloor*l.need.Prefixes
}

// inShortCut reports whether the node has lately stopped serving. Its memory is then
// as good as it was, and what it lacks is out of reach, so a crawl would only cost.
func (l *Learner) inShortCut() bool {
	return l.hasServed && !l.need.Serving && l.x.Now()-l.crawl.served <= staleTime && l.crawl.moved < max(movedShare*l.need.Prefixes, mostHosts)
}

// stale reports whether the network may have changed much since the node last saw enough of it.
func (l *Learner) stale() bool { return l.x.Now()-l.crawl.met > staleTime }

// stuck reports whether the node lacks prefixes and has nobody to tell it of more.
func (l *Learner) stuck() bool { return !l.need.Met && !l.crawling() }

// pace returns how many leads to pull in a second.
func (l *Learner) pace() float64 {
	if !l.crawling() {
		return leastPace
	}
	if l.launch.waits {
		return l.waitingPace()
	}
	if l.sweeping() {
		return max(float64(len(l.sectors))/sweepTime.Seconds(), leastPace)
	}
	// The floor may be far too low.
	size := max(l.need.Prefixes, float64(l.memory.Len()))
	return min(max(size/prefixesPerPull, leastPace), mostPace)
}

func (l *Learner) advanceCrawl() {
	c := &l.crawl
	elapsed := min(l.x.Now()-c.paced, spareTime)
	c.paced = l.x.Now()
	l.keepUp(elapsed)
	if l.need.Serving {
		c.served, c.moved = l.x.Now(), 0
	}
	if l.need.Met {
		if l.stale() {
			c.found, c.grew = l.x.Now(), l.x.Now()
		}
		c.met = l.x.Now()
	}
	if l.need.Met && !l.crawling() {
		c.leads, c.credit = nil, 0
		return
	}
	if l.inShortCut() {
		c.credit = 0
		return
	}
	if l.stuck() {
		// Their lists have run dry. Attackers' would otherwise keep every new find waiting, or out.
		for i := range c.leads {
			c.leads[i].worth = min(c.leads[i].worth, findWorth)
		}
	}
	pace := l.pace()
	switch spare := pace * spareTime.Seconds(); {
	case c.credit < spare:
		c.credit += pace * elapsed.Seconds()
	case !l.crawling():
		// What the news had earned ends with it.
		c.credit = spare
	}
	for c.credit >= 1 && l.pullNext() {
		c.credit--
	}
}

// pullNext pulls the most promising peer, and reports whether there was one.
func (l *Learner) pullNext() bool {
	switch {
	case !l.sweeping():
		return l.pullLead()
	case l.crawling():
		return l.askUnread()
	default:
		// A stuck node's leads are its callers and lost hosts.
		return l.pullLead() || l.askUnread()
	}
}

// pullLead pulls the best lead, and reports whether there was one.
func (l *Learner) pullLead() bool {
	c := &l.crawl
	if len(c.leads) == 0 {
		return false
	}
	peer := c.leads[0].Contact
	c.leads = c.leads[1:]
	l.pull(peer, exchange.Twice, func(SeedState) {})
	return true
}

// earnedBy returns the pulls that a list earns if it is largely news. A network that has no sectors gets its lanes here.
func (l *Learner) earnedBy(got list) float64 {
	switch {
	case !got.caughtUp:
		return 0
	case len(l.sectors) == 1:
		return float64(earnedPulls * l.lanes())
	}
	return earnedPulls
}

// follow accounts for the audit of the news in a list of so many hosts, which earns so many pulls if it is largely news.
func (c *crawl) follow(now time.Duration, v verdict, listed int, earned float64) {
	for _, peer := range v.answered {
		c.addLead(peer, v.news)
	}
	if v.news <= fewPrefixes {
		return
	}
	c.found = now
	if v.news*fastRatio <= listed {
		return
	}
	c.grew = now
	c.credit += earned
}
