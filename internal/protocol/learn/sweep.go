package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// A network of under leastSectors is not divided. Ten random lists cover it, which is cheaper than keeping a sector.
	leastSectors = 4
	// A sector that has been read is left for readTime, or for rereadTime while the node is near its floor.
	readTime   = 20 * time.Second
	rereadTime = 6 * time.Second
	// A ping, a pull and an audit each get stepTime, before another keeper is tried beside that one.
	stepTime = 1250 * time.Millisecond
	// An unread sector's latest hosts are pinged at most once in seekTime.
	seekTime = 500 * time.Millisecond
	// A sector's list begins with leastSpare hosts of other sectors, which lead there.
	// If it has no more of those, its sector may not have fitted.
	leastSpare = 8
	// A search of the memory for a sector's host is expected to meet searchHits of them.
	searchHits = 8
)

// sector is what the node has lately read of one sector.
//
// A crawl that asks one keeper of each sector gets every prefix once: it sweeps. A hostile keeper
// wants its sector to count as read. But its list must pass the audit, and hold the sector's share
// of the floor, so it has to name most of the honest hosts.
type sector struct {
	// latest are hosts of the prefixes that were heard of last, the newest first. Attackers are learned first, and soon have no more.
	latest [mostLanes]prefix.Host
	// keepers are such hosts that have answered, and so can be pulled at once. The last were pinged at sought.
	keepers []exchange.Contact
	sought  time.Duration
	// asked is when a keeper was last asked, in any lane.
	asked time.Duration
	lanes [mostLanes]lane
	// named is when a list of the sector last passed, and read when one that left little to find did.
	named, read time.Duration
}

// lane has the keeper that was last asked in it, and until when that is waited for.
type lane struct {
	keeper prefix.Host
	busy   time.Duration
}

func newSectors(now time.Duration, count int) []sector {
	long := now - readTime
	return slices.Repeat([]sector{{sought: long, asked: now, named: long, read: long}}, count)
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
	s, now := &l.sectors[l.sectorOf(got.sender)], l.x.Now()
	l.launch.surplus += max(l.timesFloor(inSector)-nearSize, 0)
	whole := l.timesFloor(inSector) >= 1 && got.length-inSector > leastSpare
	if whole && got.caughtUp && !got.slow {
		l.sweepAtOnce()
	}
	// The network may be under its floor, or the sector too large for a list.
	dry := now-s.named < readTime && news*fastRatio <= got.length
	if s.named = now; (whole || dry) && !l.tooShort(inSector) {
		s.read = now
	}
}

// sweeping reports whether peers have lately named their sectors. No node keeps one under
// a floor that is far too low, whatever attackers pretend.
func (l *Learner) sweeping() bool {
	if l.memory.Len() >= keptRoom*len(l.sectors) {
		return false
	}
	return slices.ContainsFunc(l.sectors, func(s sector) bool { return l.x.Now()-s.named < readTime })
}

// timesFloor returns the size of the network as a multiple of its floor, going by that of one sector.
func (l *Learner) timesFloor(size int) float64 {
	return float64(size*len(l.sectors)) / max(l.need.Prefixes, 1)
}

// seekKeepers keeps a keeper at hand for each unread sector. Pings are cheap and lists are not, so
// a dead host holds no sector up, and the next keeper after a liar takes one round trip less.
func (l *Learner) seekKeepers() {
	sweeps := !l.launch.waits && l.crawling() && l.sweeping()
	if l.need.Met || !sweeps && l.x.Now()-l.hurry.named > seekTime {
		return
	}
	for i := range l.sectors {
		s, now := &l.sectors[i], l.x.Now()
		if s.latest[0].IsZero() || now-s.read < readTime || now-s.sought < seekTime {
			continue
		}
		for _, host := range s.latest[:l.lanes()] {
			if !host.IsZero() {
				l.ping(host, exchange.Twice, s.addKeeper)
			}
		}
		s.latest, s.sought = [mostLanes]prefix.Host{}, now
	}
}

func (s *sector) addKeeper(peer *exchange.Contact) {
	if peer != nil {
		s.keepers = append(s.keepers[max(len(s.keepers)-mostLanes+1, 0):], *peer)
	}
}

// noteLatest offers a host to its sector's search for keepers.
func (l *Learner) noteLatest(host prefix.Host) {
	s := &l.sectors[l.sectorOf(host)]
	s.latest = [mostLanes]prefix.Host{host, s.latest[0]}
}

// askUnread pulls a keeper of a sector that is still to be read, and reports whether there was one.
func (l *Learner) askUnread() bool {
	if l.nearFloor() {
		return l.askKeeper(rereadTime)
	}
	return l.askKeeper(readTime)
}

// askKeeper pulls a keeper of a sector that has not been read for so long, and reports whether there was one.
func (l *Learner) askKeeper(unread time.Duration) bool {
	now := l.x.Now()
	for {
		i, found := l.longestWaiting(unread)
		if !found {
			return false
		}
		s := &l.sectors[i]
		lane := l.freeLane(s)
		if last := len(s.keepers) - 1; last >= 0 && now-s.sought < readTime {
			keeper := s.keepers[last]
			s.keepers, s.asked = s.keepers[:last], now
			l.pull(keeper, exchange.Twice, l.await(lane, keeper.Host, stepTime))
			return true
		}
		if host, found := l.hostOf(i); found {
			s.asked = now
			l.visit(host, l.await(lane, host, 2*stepTime))
			return true
		}
		// The lists that are on their way may name one.
		lane.busy = now + seekTime
	}
}

// await gives a lane to a keeper for a time, and returns what is to hear of its pull.
func (l *Learner) await(in *lane, keeper prefix.Host, wait time.Duration) (report func(SeedState)) {
	*in = lane{keeper, l.x.Now() + wait}
	return func(state SeedState) {
		switch {
		case in.keeper != keeper:
		case state == SeedCrawling:
			in.busy = l.x.Now() + stepTime
		default:
			in.busy = l.x.Now()
		}
	}
}

// freeLane returns one in which no keeper is waited for, or nil.
func (l *Learner) freeLane(s *sector) *lane {
	for i := range l.lanes() {
		if s.lanes[i].busy <= l.x.Now() {
			return &s.lanes[i]
		}
	}
	return nil
}

// longestWaiting starts at a random sector, or all nodes of a launch would ask the same keepers at once.
func (l *Learner) longestWaiting(unread time.Duration) (best int, found bool) {
	start := l.x.Random.IntN(len(l.sectors))
	for n := range l.sectors {
		i := (start + n) % len(l.sectors)
		s, now := &l.sectors[i], l.x.Now()
		seeking := len(s.keepers) == 0 && now-s.sought < stepTime
		if l.freeLane(s) != nil && !seeking && now-s.read >= unread && (!found || s.asked < l.sectors[best].asked) {
			best, found = i, true
		}
	}
	return best, found
}

// hostOf returns a random host of a sector.
func (l *Learner) hostOf(i int) (prefix.Host, bool) {
	for range min(searchHits*len(l.sectors), l.memory.Cells()) {
		host, ok := l.hostIn(memory.Cell(l.x.Random.IntN(l.memory.Cells())))
		if ok && l.sectorOf(host) == i {
			return host, true
		}
	}
	return prefix.Host{}, false
}
