package learn

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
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
// A join takes two readings. A restart takes one, and in a launch they go on until the network stops growing.

const (
	// A network of under leastSectors is not divided. Ten random lists cover it, which is cheaper than keeping a sector.
	leastSectors = 4
	// A sector's list begins with leastSpare hosts of other sectors, which lead there.
	leastSpare = 8
	// A reading asks a keeper for each prefixesPerLane of the sector. It asks at least leastLanes, or soleLanes if there is no other sector.
	prefixesPerLane, leastLanes, soleLanes = 150, 2, 6
	// A sector has grown once it has gained grownShare. Each second, fading of its gains are forgotten, so churn never adds up to that.
	grownShare, fading = 0.04, 0.1
	// While a sector lacks its share of the floor, another keeper is tried after seekTime of a ping or an audit, or stepTime of a pull.
	seekTime, stepTime = 500 * time.Millisecond, 1250 * time.Millisecond
	// Such a sector is also read again after rereadTime, if others grow.
	rereadTime = 6 * time.Second
	// A search of the memory for a sector's host is expected to meet searchHits of them.
	searchHits = 8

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

// lane is one list of a reading.
type lane struct {
	// keeper was last asked in it, and is waited for until busy. Pulled says that its list is on its way. It is stale if that was in an earlier reading, or it has been given up.
	keeper        prefix.Host
	busy          time.Duration
	pulled, stale bool
	// read says that its list has come, and its news has been audited.
	read bool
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
func (l *Learner) readAgain(s *sector) {
	lanes := max(s.size/prefixesPerLane, leastLanes, soleLanes/len(l.sectors))
	s.gains, s.grew, s.lanes = 0, l.x.Now(), append(s.lanes, slices.Repeat([]lane{{busy: l.x.Now()}}, max(lanes-len(s.lanes), 0))...)[:lanes]
	for i := range s.lanes {
		if in := &s.lanes[i]; l.isShort(s) && !in.read {
			in.stale = true
		} else {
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

// freeLane returns one of a sector's in which a keeper is to be asked, or -1.
func (l *Learner) freeLane(s *sector) int {
	if l.x.Now()-s.grew >= longestReading || s.size == 0 && s.latest[0].IsZero() {
		return -1
	}
	return slices.IndexFunc(s.lanes, func(in lane) bool { return !in.read && in.busy <= l.x.Now() })
}

// askKeeper asks one in the sector that has waited longest, and reports whether any has a free lane.
func (l *Learner) askKeeper() bool {
	// It starts at a random sector, or all nodes of a launch would ask the same keepers at once.
	best, start := -1, l.x.Random.IntN(len(l.sectors))
	for n := range l.sectors {
		if i := (start + n) % len(l.sectors); (best < 0 || l.sectors[i].asked < l.sectors[best].asked) && l.freeLane(&l.sectors[i]) >= 0 {
			best = i
		}
	}
	if best < 0 {
		return false
	}
	s, now := &l.sectors[best], l.x.Now()
	nth, keeper := l.freeLane(s), s.latest[0]
	// Attackers can crowd into a sector, and so be most of its keepers. Then other sectors' lists bring the hosts that they hide.
	if s.latest = [leastLanes]prefix.Host{s.latest[1]}; !l.isShort(s) && nth > 0 || keeper.IsZero() || s.has(keeper) {
		keeper = l.drawKeeper(best)
	}
	if s.asked = now; keeper.IsZero() {
		s.lanes[nth].busy, s.lanes[nth].stale = now+seekTime, true
		l.crawl.credit++
		return true
	}
	s.lanes[nth] = lane{keeper: keeper, busy: now + l.patience(s, seekTime)}
	l.ping(keeper, exchange.Twice, func(peer *exchange.Contact) {
		switch in := s.lane(nth); {
		case peer != nil && (in.keeper == keeper || l.isShort(s) && !in.pulled):
			l.pullKeeper(s, nth, *peer)
		case in.keeper == keeper:
			in.busy = l.x.Now()
		}
	})
	return true
}

func (s *sector) has(keeper prefix.Host) bool {
	return slices.ContainsFunc(s.lanes, func(in lane) bool { return in.keeper == keeper })
}

// patience returns how long a keeper is waited for. Attackers answer first, so one that was drawn has until its requests end.
func (l *Learner) patience(s *sector, whileShort time.Duration) time.Duration {
	if l.isShort(s) {
		return whileShort
	}
	return longestReading
}

// lane returns the nth, or a spare one if the sector has since shrunk.
func (s *sector) lane(nth int) *lane {
	if nth >= len(s.lanes) {
		return &lane{pulled: true}
	}
	return &s.lanes[nth]
}

func (l *Learner) pullKeeper(s *sector, nth int, keeper exchange.Contact) {
	*s.lane(nth) = lane{keeper: keeper.Host, busy: l.x.Now() + l.patience(s, stepTime), pulled: true}
	l.pullFor(keeper, wire.Crawl|wire.Sector, exchange.Twice, func(state SeedState) {
		switch in := s.lane(nth); {
		case in.keeper != keeper.Host:
		case state == SeedCrawling:
			in.busy, in.pulled = l.x.Now()+l.patience(s, seekTime), false
		default:
			in.busy, in.read = l.x.Now(), !in.stale && state != SeedSilent
		}
	})
}

// drawKeeper returns the first host of a prefix of a sector, with the chance that this has in a draw, or zero.
func (l *Learner) drawKeeper(sector int) prefix.Host {
	var places [memory.Places]prefix.Host
	for range searchHits * len(l.sectors) * min(l.memory.Cells(), 1) {
		_, hosts := l.memory.Draw(memory.Cell(l.x.Random.IntN(l.memory.Cells())), l.x.Random.Uint64(), places[:0])
		if len(hosts) > 0 && l.sectorOf(hosts[0]) == sector && !l.sectors[sector].has(hosts[0]) {
			return hosts[0]
		}
	}
	return prefix.Host{}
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
			if in.read || !in.stale && in.busy > l.x.Now() && !l.isShort(s) {
				asked++
			}
		}
		if len(s.lanes) > 0 && l.x.Now()-s.grew < longestReading {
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
	if l.awaited = (view.Awaited{Read: l.awaited.Read}); l.hasServed && !stale || now-l.began >= longestReading {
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
