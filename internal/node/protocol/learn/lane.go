package learn

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// While a sector lacks its share of the floor, another keeper is tried after seekTime of a ping or an audit, or stepTime of a pull.
	seekTime, stepTime = 500 * time.Millisecond, 1250 * time.Millisecond
	// A keeper whose sector grows is asked again after heldTime, once the node's own is still.
	heldTime = time.Second
	// A search of the memory for a sector's host is expected to meet searchHits of them.
	searchHits = 8
)

// lane is one list of a reading.
type lane struct {
	// keeper was last asked in it, and is waited for until busy. Pulled says that its list is on its way. It is stale if that was in an earlier reading, or it has been given up.
	keeper        prefix.Host
	busy          time.Duration
	pulled, stale bool
	// fair says that the sector was not short when the keeper was chosen.
	fair bool
	// A keeper whose sector grows is held if it is fair. To choose another would favour attackers, who need not say so.
	// In a short sector one such list is taken early, and does not count.
	held, early bool
	// read says that its list has come, and its news has been audited.
	read bool
}

// freeLane returns one of a sector's in which a keeper is to be asked, or -1.
func (l *Learner) freeLane(s *sector) int {
	now := l.x.Now()
	if now-s.grew >= l.longestWait() || s.size == 0 && s.latest[0].IsZero() || s.awaitsEarlyList(now) || l.yields() && !l.isShort(s) {
		return -1
	}
	holds := l.ownSectorGrows() && l.mayHold()
	return slices.IndexFunc(s.lanes, func(in lane) bool { return !in.read && in.busy <= now && (!in.held || !holds) })
}

func (s *sector) awaitsEarlyList(now time.Duration) bool {
	return slices.ContainsFunc(s.lanes, func(in lane) bool { return in.early && in.busy > now })
}

func (l *Learner) heldLanes() (count int) {
	for i := range l.sectors {
		for _, in := range l.sectors[i].lanes {
			if in.held {
				count++
			}
		}
	}
	return count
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
	nth := l.freeLane(s)
	keeper := l.chooseKeeper(best, nth)
	if s.asked = now; keeper.IsZero() {
		s.lanes[nth].busy, s.lanes[nth].stale = now+seekTime, true
		l.crawl.credit++
		return true
	}
	// Only in a launch is a keeper waited for twice. A few liars could otherwise hold up a join.
	waited := s.lanes[nth].held
	s.lanes[nth] = lane{keeper: keeper, busy: now + l.patience(s, seekTime), fair: !l.isShort(s)}
	l.pingFor(keeper, exchange.Twice, func(peer *exchange.Contact, says wire.Flags) {
		if waited && !l.launch.on {
			says = 0
		}
		switch in := s.lane(nth); {
		case peer != nil && (in.keeper == keeper || l.isShort(s) && !in.pulled):
			l.meetKeeper(s, nth, *peer, says)
		case in.keeper == keeper:
			in.busy = l.x.Now()
		}
	})
	return true
}

// chooseKeeper returns that of a sector's nth lane, or zero.
func (l *Learner) chooseKeeper(sector, nth int) prefix.Host {
	s := &l.sectors[sector]
	if s.lanes[nth].held {
		return s.lanes[nth].keeper
	}
	// Attackers can crowd into a sector, and so be most of its keepers. Then other sectors' lists bring the hosts that they hide.
	keeper := s.latest[0]
	if s.latest = [leastLanes]prefix.Host{s.latest[1]}; !l.isShort(s) && nth > 0 || keeper.IsZero() || s.has(keeper) {
		return l.drawKeeper(sector)
	}
	return keeper
}

// meetKeeper pulls one that has answered its ping, unless it says that it is too soon. Without sectors only a liar would.
func (l *Learner) meetKeeper(s *sector, nth int, keeper exchange.Contact, says wire.Flags) {
	switch in, now := s.lane(nth), l.x.Now(); {
	case says&wire.Growing == 0 || len(l.sectors) == 1 || !l.mayHold() || s.saved:
		l.pullKeeper(s, nth, keeper)
	case !l.isShort(s):
		in.held, in.busy = true, now+heldTime
	case says&wire.Small == 0 && !l.launch.waits && !s.awaitsEarlyList(now):
		l.pullKeeper(s, nth, keeper)
		in.early, in.stale = true, true
	}
}

func (s *sector) has(keeper prefix.Host) bool {
	return slices.ContainsFunc(s.lanes, func(in lane) bool { return in.keeper == keeper })
}

// patience returns how long a keeper is waited for. Attackers answer first, so one that was drawn has until its requests end.
// On a full host the node is late itself, and to ask another would only add to that.
func (l *Learner) patience(s *sector, whileShort time.Duration) time.Duration {
	if l.isShort(s) {
		return time.Duration(float64(whileShort) / l.room())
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
	in := s.lane(nth)
	*in = lane{keeper: keeper.Host, busy: l.x.Now() + l.patience(s, stepTime), pulled: true, fair: in.fair && in.keeper == keeper.Host}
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
