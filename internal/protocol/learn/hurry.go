package learn

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/reach"
)

// A newcomer to a running network is the only one that sweeps, so it need not spread that out. It waits for five round trips:
//
//	ping a seed -> pull its sector -> audit that, which shows that the network runs ------> pull each keeper -> audit its list
//	            -> pull a random list -> ping two of its hosts in each sector, the keepers ->
//
// Hostile seeds want it to ask only their keepers, who name all attackers and just enough honest hosts for the floor. So while it
// hurries, the node expects nearly the whole network: of each sector's list, and of the memory from which it draws its first view.
//
// Liars can say that they have caught up, but in a launch they have no whole sector to name. So they get only those pings.

const (
	// A node hurries for at most hurryTime. One that is older takes part in a launch, or is on a poor link.
	hurryTime = 10 * time.Second
	// It stops once it knows awaitedShare of the network, where attackers in a tenth have 10.3%.
	awaitedShare = 0.97
	// Attackers can be the first keepers in every lane, so there are pulls enough for mostWaves.
	mostWaves = 2
	// One keeper in four is hostile, new or unlucky in its audit. So a node in a hurry asks each sector in two lanes.
	mostLanes = 2
)

// hurry is how far a newcomer has come with that.
type hurry struct {
	// named is when it last had a random list from a peer that has caught up, and runs says that the network does.
	named time.Duration
	runs  bool
}

// Awaited returns how many prefixes a node that has only just started expects to know, or zero. Until
// peers have stated the network's size it goes by the floor. It does not count its own prefix.
func (l *Learner) Awaited() float64 {
	if l.hasServed || l.disk.taken || l.x.Now()-l.launch.began >= hurryTime {
		return 0
	}
	return awaitedShare*cmp.Or(l.need.Size, (l.need.Prefixes-1)/reach.FloorShare) - 1
}

// hurries reports whether it has yet to know so many.
func (l *Learner) hurries() bool { return l.memory.Population() < l.Awaited() }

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

// sweepAtOnce earns a newcomer the pulls for all its keepers, once.
func (l *Learner) sweepAtOnce() {
	if l.hurries() && !l.hurry.runs {
		l.hurry.runs = true
		l.crawl.credit += float64(mostWaves * mostLanes * len(l.sectors))
	}
}

// tooShort reports whether a keeper that names so many prefixes of its sector leaves a node in a hurry to ask another.
func (l *Learner) tooShort(inSector int) bool {
	return l.hurry.runs && l.hurries() && float64(inSector*len(l.sectors)) < l.Awaited()
}

// passKeeper frees a keeper's lane at once, if its list is under the floor however the audit ends.
func (l *Learner) passKeeper(keeper prefix.Host, inSector int) {
	lanes := &l.sectors[l.sectorOf(keeper)].lanes
	for i := range lanes {
		if lanes[i].keeper == keeper && l.tooShort(inSector) && l.timesFloor(inSector) < 1 {
			lanes[i] = lane{}
		}
	}
}
