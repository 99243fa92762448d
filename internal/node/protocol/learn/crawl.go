package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
)

const (
	// Honest gossip seldom has over fewPrefixes of news.
	fewPrefixes = 8
	// The memory is growing for growthTime after a sector has grown, which is a few round trips.
	growthTime = 3 * time.Second
	// After staleTime without enough prefixes, in a split or asleep, a node reads the sectors that grow.
	staleTime = 2 * time.Minute
	// It does so sooner if lists bring new hosts for movedShare of the prefixes that it needs.
	movedShare = 0.1

	// In a launch all nodes read together, so a reading of all sectors is spread over sweepTime. The rate is at least leastRate, and spareTime of it can be saved up.
	sweepTime, leastRate, spareTime = 4 * time.Second, 3, 2 * time.Second
	// On a full host that is slowed to slowestRead, at which a join's readings still fit in longestReading.
	slowestRead = 1.0 / 3
	// A join takes joinReadings.
	joinReadings = 2
	// Otherwise the lists have come after startTime.
	startTime = 4 * time.Second
	// maxLeads finds are kept.
	maxLeads = 16
)

// crawl is how many lists the node may ask for, beside gossip.
//
// A newcomer to a running network is the only one that reads, so it need not keep to the rate. A disk, or a peer that says it has
// caught up, pays for a join's readings, and news from such a peer for more. Liars can say that in a launch too, which costs it those lists.
type crawl struct {
	// credit is how many keepers may be asked, as of credited. A join's readings are paid for once.
	credit   float64
	credited time.Duration
	paid     bool
	// leads are the latest finds. A node that lacks prefixes pulls one each second, since it may be from the other side of a split.
	leads []exchange.Contact
	// grew is when a sector last did, and served the last step at which the node served.
	grew, served time.Duration
	// moved counts the hosts that lists have added to known prefixes since then.
	moved float64
}

func (c *crawl) addLead(peer exchange.Contact) {
	c.leads = slices.DeleteFunc(c.leads, func(lead exchange.Contact) bool { return lead.Host == peer.Host })
	c.leads = append(c.leads[max(len(c.leads)-maxLeads+1, 0):], peer)
}

// pullLead pulls the latest lead, and reports whether there was one.
func (l *Learner) pullLead() bool {
	c := &l.crawl
	if len(c.leads) == 0 {
		return false
	}
	peer := c.leads[len(c.leads)-1]
	c.leads = c.leads[:len(c.leads)-1]
	l.pull(peer, exchange.Twice, func(SeedState) {})
	return true
}

// Learning reports whether the node is reading, or has long been cut off.
func (l *Learner) Learning() bool { return l.crawling() || l.stale() }

func (l *Learner) stale() bool { return l.hasServed && l.x.Now()-l.crawl.served > staleTime }

// Starting reports whether it is in the first seconds of its first reading.
func (l *Learner) Starting() bool { return !l.hasServed && l.x.Now()-l.began < startTime }

// Joining reports whether the node has yet to serve, and still finds prefixes.
func (l *Learner) Joining() bool { return !l.hasServed && l.crawling() }

func (l *Learner) growing() bool { return l.x.Now()-l.crawl.grew < growthTime }

// crawling reports whether it is reading sectors that have just grown.
func (l *Learner) crawling() bool { return l.reading && l.growing() && !l.inShortCut() }

// inShortCut reports whether the node has lately stopped serving. Its memory is then
// as good as it was, and what it lacks is out of reach, so a crawl would only cost.
func (l *Learner) inShortCut() bool {
	return l.hasServed && !l.need.Serving && !l.stale() && l.crawl.moved < max(movedShare*l.need.Prefixes, mostHosts)
}

// stuck reports whether the node lacks prefixes and has nobody to tell it of more.
func (l *Learner) stuck() bool { return !l.need.Met && !l.crawling() && !l.launch.on }

// lanes counts those of a whole reading.
func (l *Learner) lanes() float64 {
	return float64(max(leastLanes*len(l.sectors), soleLanes, l.memory.Len()/prefixesPerLane))
}

// payAhead lets a newcomer make its first readings at once.
func (l *Learner) payAhead() {
	if c := &l.crawl; !c.paid && !l.hasServed {
		c.paid, c.credit = true, c.credit+joinReadings*l.lanes()
	}
}

// room returns the part of its usual rate at which the node reads lists beside gossip. Each costs audits, and the daemons of a host often read together.
func (l *Learner) room() float64 { return max(l.x.Spare(), slowestRead) }

func (l *Learner) advanceCrawl() {
	c := &l.crawl
	elapsed := min(l.x.Now()-c.credited, spareTime)
	c.credited = l.x.Now()
	l.keepUp(elapsed)
	if l.inShortCut() || l.need.Serving && l.need.Choked {
		c.credit = 0
		return
	}
	rate := max(l.lanes()/sweepTime.Seconds()*l.room(), leastRate)
	if l.launch.waits {
		rate = 0
	}
	if spare := rate * spareTime.Seconds(); c.credit < spare {
		c.credit += rate * elapsed.Seconds()
	} else if l.need.Serving {
		c.credit = spare
	}
	for c.credit >= 1 && l.askKeeper() {
		c.credit--
	}
}
