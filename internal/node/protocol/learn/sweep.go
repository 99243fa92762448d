package learn

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/view"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Hostile seeds choose a newcomer's first keepers. Those name all attackers and just enough honest hosts for the
// floor, and dead addresses for the rest. No count of the memory shows that, and no audit of a few hosts. So:
//
//	A sector that has grown is read again, from keepers that are drawn from the memory.
//	A first view waits until nearly all sectors have been.
//
// Attackers are at most an eighth of a memory that holds the floor, so the last reading is nearly always honest.
// A join takes two readings, and a restart one. A launch puts its last off until the network has stopped growing (launch.go).

const (
	// A network of under leastSectors is not divided. Ten random lists cover it, which is cheaper than keeping a sector.
	leastSectors = 4
	// A sector's list begins with leastSpare hosts of other sectors, which lead there.
	leastSpare = 8
	// A reading asks a keeper for each prefixesPerLane of the sector. It asks at least leastLanes, or soleLanes if there is no other sector.
	prefixesPerLane, leastLanes, soleLanes = 150, 2, 6
	// A sector has grown once it has gained grownShare. Each second, fading of its gains are forgotten, so churn never adds up to that.
	grownShare, fading = 0.04, 0.1
	// A sector that lacks its share of the floor is also read again after rereadTime, if others grow.
	rereadTime = 6 * time.Second

	// The sectors are read once attackers, who are hostileShare of the keepers, can be expected to hide under mostHidden of the network.
	hostileShare, mostHidden = 1.0 / 8, 0.03
	// No liar has chosen what a disk holds, so it may lack only savedLack as much. Lists from half of its sectors show whether the network has grown.
	savedLack = 0.3
	// A first view's draws are from a memory of upToDate of the present one, or more.
	upToDate = 0.975
	// A reading is given up after longestReading. A node that is so old has seen a launch out, or is on a poor link, and goes by its floor alone.
	longestReading = 30 * time.Second
)

// sector is what the node has lately read of one.
type sector struct {
	// size counts its prefixes in the memory, and gains those that have lately come.
	size  int
	gains float64
	// gained is the host of the last.
	gained prefix.Host
	// latest are hosts of the prefixes that were heard of last, the newest first. Attackers are learned first, and soon have no more.
	latest [leastLanes]prefix.Host
	// The present reading began at grew. It has the lanes, and asked is when a keeper was last asked in one.
	grew, asked time.Duration
	lanes       []lane
	// saved says that it has not grown since it came from the disk.
	saved bool
}

func (l *Learner) sectorOf(host prefix.Host) int {
	return wire.SectorOf(&l.x.Rules, host, len(l.sectors))
}

// divide follows the requirement with the number of sectors, and the memory with their sizes.
func (l *Learner) divide() {
	count, counted := wire.Sectors(int(min(l.need.Prefixes, memory.Capacity))), 0
	if count < leastSectors {
		count = 1
	}
	for i := range l.sectors {
		counted += l.sectors[i].size
	}
	if count == len(l.sectors) && math.Abs(float64(counted-l.memory.Len())) <= grownShare*float64(counted) {
		return
	}
	if count != len(l.sectors) {
		l.sectors = make([]sector, count)
		for i := range l.sectors {
			if s := &l.sectors[i]; !l.hasServed {
				l.readAgain(s)
			}
		}
	}
	for i := range l.sectors {
		l.sectors[i].size = 0
	}
	for cell := range l.memory.Cells() {
		if host, ok := l.hostIn(memory.Cell(cell)); ok {
			l.sectors[l.sectorOf(host)].size++
		}
	}
}

// timesFloor returns the size of the network as a multiple of its floor, going by that of one sector.
func (l *Learner) timesFloor(size int) float64 {
	return float64(size*len(l.sectors)) / max(l.need.Prefixes, 1)
}

// isShort reports whether a sector is no fair source of keepers yet, or holds mostly the dead.
func (l *Learner) isShort(s *sector) bool {
	return l.timesFloor(s.size) < 1 || l.need.Answering < movedAway && !l.Starting()
}

// noteGain accounts for a host that the memory has just taken.
func (l *Learner) noteGain(host prefix.Host, novelty memory.Novelty) {
	s := &l.sectors[l.sectorOf(host)]
	if novelty == memory.NewPrefix {
		if s.size++; l.settled() {
			l.appeared(host)
		}
	}
	// A cloud has thousands of prefixes that count for nothing.
	if gain := l.isNews(novelty) || novelty == memory.FreePlace && l.hostsAreGains(); !gain || l.memory.CappedAS(host) != 0 {
		return
	}
	// Draws may drop one host and lists bring it back for ever, which is no growth however small the sector.
	if s.noteLatest(host); host == s.gained {
		return
	}
	s.gained = host
	if s.gains++; s.gains > grownShare*float64(s.size) && (s.gains > fewPrefixes || !l.need.Met) {
		l.crawl.grew, s.saved = l.x.Now(), false
		l.readAgain(s)
	}
}

func (s *sector) noteLatest(host prefix.Host) { s.latest = [leastLanes]prefix.Host{host, s.latest[0]} }

// readAgain begins a reading. Hosts of a short sector come in a stream, so the keepers that have been asked there keep their time.
// A launch expects growth from the first list that it has waited for. So that counts for the new reading, as do the other fair keepers that it has asked.
func (l *Learner) readAgain(s *sector) {
	lanes := max(s.size/prefixesPerLane, leastLanes, soleLanes/len(l.sectors))
	s.gains, s.grew, s.lanes = 0, l.x.Now(), append(s.lanes, slices.Repeat([]lane{{busy: l.x.Now()}}, max(lanes-len(s.lanes), 0))...)[:lanes]
	for i := range s.lanes {
		switch in := &s.lanes[i]; {
		case l.isShort(s) && !in.read:
			in.stale = true
		case !in.fair || in.read || !l.launch.on:
			*in = lane{busy: s.grew}
		}
	}
}

// passSecond forgets old gains, and has short sectors read again while others grow.
func (l *Learner) passSecond() {
	for i := range l.sectors {
		s := &l.sectors[i]
		if s.gains *= 1 - fading; l.isShort(s) && l.growing() && !l.need.Met && l.x.Now()-s.grew >= rereadTime {
			l.readAgain(s)
		}
	}
}

// hidden returns about what share of the network attackers may be hiding, going by the lists that have passed, and by
// those that have been asked for. A sector may lack all but its share of the floor, and what it lacks is hidden if all its keepers are hostile.
func (l *Learner) hidden() (now, soon float64) {
	for i := range l.sectors {
		s, read, asked := &l.sectors[i], 0.0, 0.0
		if s.saved && l.disk.fresh && l.need.Sized {
			s.lanes = nil // the requirement then shows any growth
		}
		for _, in := range s.lanes {
			if in.read {
				read++
			}
			if in.read || !in.stale && !in.held && in.busy > l.x.Now() && !l.isShort(s) {
				asked++
			}
		}
		if len(s.lanes) > 0 && l.x.Now()-s.grew < l.longestWait() {
			lack, each := (1-reach.FloorShare*min(l.timesFloor(s.size), 1))/float64(len(l.sectors)), leastLanes/float64(len(s.lanes))
			if s.saved {
				lack *= savedLack
			} else {
				soon += lack * math.Pow(hostileShare, each*asked)
			}
			now += lack * math.Pow(hostileShare, each*read)
		}
	}
	return now, soon
}

// followReading says which draws a first view may have. So it does for the view that ends a long cut, in which the network may have grown.
func (l *Learner) followReading() {
	now, stale := l.x.Now(), l.stale()
	hidden, soon := l.hidden()
	// A node that wakes may still have the hope with which it fell asleep.
	woke := now-l.ticked > staleTime
	if l.reading = hidden >= mostHidden; stale && (woke || !l.need.Hopeful) {
		l.began = now
	}
	if l.awaited = (view.Awaited{Read: l.awaited.Read}); l.hasServed && !stale || now-l.began >= l.longestWait() {
		return
	}
	if l.reading {
		l.awaited.Read = now
	}
	l.awaited.Lists = l.reading || stale && now-l.began < startTime
	l.awaited.Long, l.awaited.Prefixes = soon >= mostHidden, upToDate*l.memory.Population()
}

// Awaited returns what a first view waits for.
func (l *Learner) Awaited() view.Awaited { return l.awaited }
