package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// A network of under leastSectors is not divided. Ten random lists cover it, which is cheaper than keeping a sector.
	leastSectors = 4
	// A sector has been read once a list has named wholeShare of as many prefixes as the others have.
	wholeShare = 0.9
	// That holds for readTime, or for rereadTime while the node is near its floor.
	readTime   = 20 * time.Second
	rereadTime = 8 * time.Second
	// Another keeper is asked when one has failed, has taken askTime to send its list, or that auditTime to pass.
	askTime   = 2 * time.Second
	auditTime = 1500 * time.Millisecond
	// A sector's list begins with leastSpare hosts of other sectors, which lead there.
	// If it has no more of those, its sector may not have fitted.
	leastSpare = 8
	// A search of the memory for a sector's host is expected to meet searchHits of them.
	searchHits = 8
)

// sector is what the node has lately read of one sector.
//
// A crawl that asks one keeper of each sector gets every prefix once: it sweeps. A hostile keeper
// wants its sector to count as read. But its list must pass the audit, and be nearly as long
// as the others, so it has to name most of the honest hosts.
type sector struct {
	// latest is a host of the prefix that was learned last. Attackers are learned first.
	latest prefix.Host
	// asked is when a keeper was last asked, and busy until when it is waited for.
	asked, busy time.Duration
	reading
}

// reading is what keepers have told of a sector.
type reading struct {
	// lists counts those that have passed, the first at began.
	lists int
	began time.Duration
	// size is the most prefixes in a list that held the whole sector. Dry says that a further list added little.
	size int
	dry  bool
}

func newSectors(now time.Duration, count int) []sector {
	return slices.Repeat([]sector{{asked: now, busy: now}}, count)
}

func (l *Learner) sectorOf(host prefix.Host) int {
	return wire.SectorOf(&l.x.Rules, host, len(l.sectors))
}

// divide follows the requirement with the number of sectors.
func (l *Learner) divide() {
	count := wire.Sectors(int(min(l.need.Prefixes, memory.Capacity)))
	if count < leastSectors {
		count = 1
	}
	if count != len(l.sectors) {
		l.sectors = newSectors(l.x.Now(), count)
	}
}

// noteList accounts for a list that has passed its audit, and names so many prefixes of its sender's sector.
func (l *Learner) noteList(got list, inSector, news int) {
	if len(l.sectors) == 1 || 2*inSector <= got.length {
		return
	}
	if got.caughtUp {
		l.noteRunning(inSector)
	}
	r := &l.sectors[l.sectorOf(got.sender)].reading
	if r.lists == 0 {
		r.began = l.x.Now()
	}
	r.lists++
	r.dry = r.dry || r.lists > 1 && news*fastRatio <= got.length
	if got.length-inSector > leastSpare {
		r.size = max(r.size, inSector)
	}
}

// forgetReadings drops those that are too old to rely on.
func (l *Learner) forgetReadings() {
	lasts := readTime
	if l.nearFloor() {
		lasts = rereadTime
	}
	for i := range l.sectors {
		if r := &l.sectors[i].reading; l.x.Now()-r.began >= lasts {
			*r = reading{}
		}
	}
}

// sweeping reports whether peers have lately named their sectors. Those of earlier releases keep none,
// and nor does any node whose floor is far too low, whatever attackers pretend.
func (l *Learner) sweeping() bool {
	if l.memory.Len() >= keptRoom*len(l.sectors) {
		return false
	}
	return slices.ContainsFunc(l.sectors, func(s sector) bool { return s.lists > 0 })
}

// timesFloor returns the size of the network as a multiple of its floor, going by that of one sector.
func (l *Learner) timesFloor(size int) float64 {
	return float64(size*len(l.sectors)) / max(l.need.Prefixes, 1)
}

// askUnread pulls a keeper of a sector that is still to be read, and reports whether there was one.
func (l *Learner) askUnread() bool {
	sum, count := 0, 0
	for i := range l.sectors {
		if size := l.sectors[i].size; l.timesFloor(size) >= 1 {
			sum, count = sum+size, count+1
		}
	}
	whole := wholeShare * float64(sum) / float64(max(count, 1))
	return l.askKeeper(func(r reading) bool {
		return !r.dry && (l.timesFloor(r.size) < 1 || float64(r.size) < whole)
	})
}

// askKeeper pulls a keeper of the wanted sector that has waited longest, and reports whether there was one.
func (l *Learner) askKeeper(wanted func(reading) bool) bool {
	now := l.x.Now()
	for {
		i, found := l.longestWaiting(wanted)
		if !found {
			return false
		}
		s := &l.sectors[i]
		keeper, found := l.keeperOf(i)
		if !found {
			// The lists that are on their way may name one.
			s.busy = now + askTime/4
			continue
		}
		s.asked, s.busy = now, now+askTime
		l.visit(keeper, func(state SeedState) {
			switch {
			case s.asked != now:
			case state == SeedCrawling:
				s.busy = l.x.Now() + auditTime
			default:
				s.busy = l.x.Now()
			}
		})
		return true
	}
}

// longestWaiting starts at a random sector, or all nodes of a launch would ask the same keepers at once.
func (l *Learner) longestWaiting(wanted func(reading) bool) (best int, found bool) {
	start := l.x.Random.IntN(len(l.sectors))
	for n := range l.sectors {
		i := (start + n) % len(l.sectors)
		s := &l.sectors[i]
		if l.x.Now() >= s.busy && wanted(s.reading) && (!found || s.asked < l.sectors[best].asked) {
			best, found = i, true
		}
	}
	return best, found
}

// keeperOf returns a host in a sector. The latest is the likeliest to be honest, unless the sector's own
// list has named it. And once most nodes have their prefixes, it is the same newcomer for all of them.
func (l *Learner) keeperOf(i int) (prefix.Host, bool) {
	s := &l.sectors[i]
	latest := s.latest
	s.latest = prefix.Host{}
	if !latest.IsZero() && s.lists == 0 && !l.need.Met {
		return latest, true
	}
	for range min(searchHits*len(l.sectors), l.memory.Cells()) {
		host, ok := l.hostIn(memory.Cell(l.x.Random.IntN(l.memory.Cells())))
		if ok && l.sectorOf(host) == i {
			return host, true
		}
	}
	return prefix.Host{}, false
}
