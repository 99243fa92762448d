// Package quota limits the draws that go to one autonomous system, or AS.
//
// A cloud rents out addresses in thousands of prefixes, and an attacker wants each to count.
// So where the memory has more prefixes of an AS than the cap, a draw of one of them stands
// only by a chance, its weight, and is otherwise made again. The weights of an AS add up to the cap.
//
// That holds at every draw, before any host is asked. So nothing can be saved up for
// later, and no speed, timing or silence takes an AS over its cap.
package quota

import (
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// capShare is the usual cap as a part of the floor, and so the most that an AS gets of a node's samples.
	capShare = 1.0 / 40
	// Anybody can name dead addresses in an honest AS, to spread its weight thin. So the prefixes where
	// it has the proven host come first, up to provenShare of the cap. The rest lets the others be proven.
	provenShare = 9.0 / 10
	// leastCap leaves one proven prefix its whole weight.
	leastCap = 1 / provenShare
)

// Cap returns the usual cap on an AS for a floor.
func Cap(floor float64) float64 { return Effective(capShare * floor) }

// Effective returns the cap by which a node goes when it is given this one.
func Effective(limit float64) float64 { return max(leastCap, limit) }

// system counts the prefixes in which one AS has a host, and those where that host is the proven one.
type system struct{ prefixes, proven uint16 }

// over is never true of AS 0. It stands for all addresses that the map does not know, which have no common owner.
func (s system) over(as uint32, limit float64) bool { return as != 0 && float64(s.prefixes) > limit }

// weights are the chances that a draw of a capped AS stands, in a prefix of each kind.
type weights struct{ ofProven, ofOthers float64 }

// Quota follows a memory, whose size bounds its tables: under 65,536 cells. It is not safe for concurrent use.
type Quota struct {
	lookup  func(netip.Addr) uint32
	limit   float64
	systems map[uint32]system
	// capped has the few systems that are over the cap.
	capped map[uint32]weights
	cells  cells
	// short counts the cells of each kind in which every AS is capped, since no other weighs under 1.
	// It is nil from when an AS crosses the cap until Excess needs it.
	short map[holders]int
	// excess is what Excess returns, unless it is stale.
	excess float64
	stale  bool
}

// New returns the quota of an empty memory. Lookup returns an address's AS, or 0 if that is unknown.
func New(lookup func(netip.Addr) uint32) *Quota {
	return &Quota{lookup: lookup, limit: leastCap, systems: map[uint32]system{}, capped: map[uint32]weights{}}
}

// SetCap sets how many prefixes an AS counts for at most.
func (q *Quota) SetCap(limit float64) {
	if limit == q.limit {
		return
	}
	q.limit, q.stale = limit, true
	for as, s := range q.systems {
		q.weigh(as, s)
	}
}

// weigh must follow every change of a system's counts or of the cap.
func (q *Quota) weigh(as uint32, s system) {
	_, was := q.capped[as]
	is := s.over(as, q.limit)
	if is != was {
		q.short = nil
	}
	if is {
		all, first := float64(s.prefixes), float64(s.proven)
		ofProven := min(1, max(q.limit/all, provenShare*q.limit/first))
		q.capped[as], q.stale = weights{ofProven, (q.limit - first*ofProven) / max(all-first, 1)}, true
	} else if was {
		delete(q.capped, as)
		q.stale = true
	}
}

// Cap returns what SetCap has set.
func (q *Quota) Cap() float64 { return q.limit }

// CappedAS returns a host's AS if that is over the cap, or else zero.
func (q *Quota) CappedAS(host prefix.Host) uint32 {
	if as := q.lookup(host.Addr()); q.isCapped(as) {
		return as
	}
	return 0
}

func (q *Quota) isCapped(as uint32) bool {
	_, is := q.capped[as]
	return is
}

// HasCapped reports whether some host of a cell is in an AS that is over the cap. It needs no look at the map.
func (q *Quota) HasCapped(cell int) bool {
	h := q.cells.at(cell)
	return slices.ContainsFunc(h.all(), q.isCapped)
}

// Systems yields each AS that a cap could limit, with the number of its prefixes.
func (q *Quota) Systems(yield func(as uint32, prefixes int) bool) {
	for as, s := range q.systems {
		if s.over(as, leastCap) && !yield(as, int(s.prefixes)) {
			return
		}
	}
}

// Set notes the hosts that a cell of the memory now has, and whether the first is proven.
func (q *Quota) Set(cell int, hosts []prefix.Host, proven bool) {
	now := holders{proven: proven && len(hosts) > 0}
	for _, host := range hosts {
		if as := q.lookup(host.Addr()); !slices.Contains(now.all(), as) {
			now.ases[now.count] = as
			now.count++
		}
	}
	// A flood swaps hosts inside one AS all the time, which must not make each call of Excess count anew.
	was := q.cells.swap(cell, now)
	if now == was {
		return
	}
	q.count(was, -1)
	q.count(now, 1)
	// Weighed between those two, an AS that is just over the cap would seem to cross it.
	for _, h := range [...]holders{was, now} {
		for _, as := range h.all() {
			q.weigh(as, q.systems[as])
		}
	}
}

func (q *Quota) count(h holders, change int) {
	q.countShort(h, change)
	for i, as := range h.all() {
		s := q.systems[as]
		s.prefixes += uint16(change)
		if h.proven && i == 0 {
			s.proven += uint16(change)
		}
		if q.systems[as] = s; s.prefixes == 0 {
			delete(q.systems, as)
		}
	}
}

func (q *Quota) countShort(h holders, change int) {
	if q.short == nil || h.count == 0 || slices.ContainsFunc(h.all(), func(as uint32) bool { return !q.isCapped(as) }) {
		return
	}
	if q.short[h] += change; q.short[h] == 0 {
		delete(q.short, h)
	}
}

// weight is that of a cell's i-th AS.
func (q *Quota) weight(h *holders, i int) float64 {
	switch w, capped := q.capped[h.ases[i]]; {
	case !capped:
		return 1
	case h.proven && i == 0:
		return w.ofProven
	default:
		return w.ofOthers
	}
}

// Weight returns the chance that a draw of a cell stands for any of its hosts. It is 0 for an empty cell.
func (q *Quota) Weight(cell int) float64 { return q.heaviest(q.cells.at(cell)) }

func (q *Quota) heaviest(h holders) (most float64) {
	for i := range h.all() {
		most = max(most, q.weight(&h, i))
	}
	return most
}

// Allows reports whether a draw of a cell stands for one of its hosts. The lot is the draw's
// own random number, from 0 to under 1. So a cloud in a shared prefix costs its neighbours nothing.
func (q *Quota) Allows(cell int, host prefix.Host, lot float64) bool {
	return lot < q.WeightOf(cell, q.lookup(host.Addr()))
}

// WeightOf returns the chance that a draw of a cell stands for one AS. It is 0 if that has no host there.
func (q *Quota) WeightOf(cell int, as uint32) float64 {
	h := q.cells.at(cell)
	if i := slices.Index(h.all(), as); i >= 0 {
		return q.weight(&h, i)
	}
	return 0
}

// UsualWeight returns that of an AS's proven prefixes.
func (q *Quota) UsualWeight(as uint32) float64 {
	if w, capped := q.capped[as]; capped {
		return w.ofProven
	}
	return 1
}

// Excess returns by how much the weights of all cells fall short of their number.
func (q *Quota) Excess() float64 {
	if !q.stale {
		return q.excess
	}
	if q.short == nil {
		q.short = map[holders]int{}
		for cell := range q.cells.packed {
			q.countShort(q.cells.at(cell), 1)
		}
	}
	// A sum of whole numbers does not depend on the map's order, so a run can be replayed.
	const one = 1 << 46
	var sum int64
	for h, cells := range q.short {
		sum += int64(cells) * int64((1-q.heaviest(h))*one)
	}
	q.excess, q.stale = float64(sum)/one, false
	return q.excess
}
