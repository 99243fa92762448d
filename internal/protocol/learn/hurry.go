package learn

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A newcomer to a running network is the only one that sweeps, so it need not spread that out. It waits for five round trips:
//
//	ping a seed -> pull its sector -> audit that, which shows that the network runs ------> pull each keeper -> audit its list
//	            -> pull a random list -> ping two of its hosts in each sector, the keepers ->
//
// Liars can say that they have caught up, but in a launch they have no whole sector to name. So they get only those pings.

const (
	// A node hurries for at most hurryTime. One that is older takes part in a launch, or is on a poor link.
	hurryTime = 8 * time.Second
	// One keeper in four is hostile, new or unlucky in its audit. So a node in a hurry asks each sector in two lanes.
	mostLanes = 2
)

// hurry is how far a newcomer has come with that.
type hurry struct {
	// named is when it last had a random list from a peer that has caught up, and runs says that the network does.
	named time.Duration
	runs  bool
}

// hurries reports whether the node has only just started, and lacks prefixes.
func (l *Learner) hurries() bool {
	return !l.hasServed && l.x.Now()-l.launch.began < hurryTime && l.nearFloor()
}

// lanes returns how many keepers of a sector the node waits for at once.
func (l *Learner) lanes() int {
	if l.hurries() {
		return mostLanes
	}
	return 1
}

// seekAmong has keepers sought among the news of a list, while that is still being audited.
func (l *Learner) seekAmong(news []prefix.Host) {
	if l.hurries() {
		l.hurry.named = l.x.Now()
		for _, host := range l.pick(news, len(news)) {
			l.noteLatest(host)
		}
	}
}

// sweepAtOnce earns a pull for every lane, once.
func (l *Learner) sweepAtOnce() {
	if l.hurries() && !l.hurry.runs {
		l.hurry.runs = true
		l.crawl.credit += float64(mostLanes * len(l.sectors))
	}
}
