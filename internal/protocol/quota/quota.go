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

	"github.com/tessellate/peersample/internal/protocol/prefix"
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
type system struct {
	number           uint32
	prefixes, proven int32
	// These are the chances that a draw stands, in a prefix of each kind.
	ofProven, ofOthers float64
}

// weigh must follow every change of the counts or of the cap.
func (s *system) weigh(limit float64) {
	s.ofProven, s.ofOthers = 1, 1
	if all, first := float64(s.prefixes), float64(s.proven); s.over(limit) {
		s.ofProven = min(1, max(limit/all, provenShare*limit/first))
		s.ofOthers = (limit - first*s.ofProven) / max(all-first, 1)
	}
}

// over is never true of AS 0. It stands for all addresses that the map does not know, which have no common owner.
func (s *system) over(limit float64) bool { return s.number != 0 && float64(s.prefixes) > limit }

// part is one AS's presence in one prefix.
type part struct {
	*system
	isProven bool
}

func (p part) weight() float64 {
	if p.isProven {
		return p.ofProven
	}
	return p.ofOthers
}

// Quota follows a memory, whose size bounds its tables. It is not safe for concurrent use.
type Quota struct {
	lookup  func(netip.Addr) uint32
	limit   float64
	systems map[uint32]*system
	// cells has the parts of each of the memory's prefixes.
	cells [][]part
	// excess and lots are what Excess and Lots return, unless they are stale.
	excess, lots float64
	stale        bool
}

// New returns the quota of an empty memory. Lookup returns an address's AS, or 0 if that is unknown.
func New(lookup func(netip.Addr) uint32) *Quota {
	return &Quota{lookup: lookup, limit: leastCap, systems: map[uint32]*system{}}
}

// SetCap sets how many prefixes an AS counts for at most.
func (q *Quota) SetCap(limit float64) {
	if limit == q.limit {
		return
	}
	q.limit, q.stale = limit, true
	for _, s := range q.systems {
		s.weigh(limit)
	}
}

// Cap returns what SetCap has set.
func (q *Quota) Cap() float64 { return q.limit }

// CappedAS returns a host's AS if that is over the cap, or else zero.
func (q *Quota) CappedAS(host prefix.Host) uint32 {
	if s := q.systems[q.lookup(host.Addr())]; s != nil && s.over(q.limit) {
		return s.number
	}
	return 0
}

// Systems yields each AS that a cap could limit, with the number of its prefixes.
func (q *Quota) Systems(yield func(as uint32, prefixes int) bool) {
	for as, s := range q.systems {
		if s.over(leastCap) && !yield(as, int(s.prefixes)) {
			return
		}
	}
}

// Set notes the hosts that a cell of the memory now has, and whether the first is proven.
func (q *Quota) Set(cell int, hosts []prefix.Host, proven bool) {
	for cell >= len(q.cells) {
		q.cells = append(q.cells, nil)
	}
	var parts []part
	for i, host := range hosts {
		s := q.system(q.lookup(host.Addr()))
		if !slices.ContainsFunc(parts, func(p part) bool { return p.system == s }) {
			parts = append(parts, part{s, proven && i == 0})
		}
	}
	// A flood swaps hosts inside one AS all the time, which must not make each call of Excess count anew.
	if slices.Equal(parts, q.cells[cell]) {
		return
	}
	// The new parts go first, since an AS is dropped with its last.
	for _, p := range parts {
		q.count(p, 1)
	}
	for _, p := range q.cells[cell] {
		q.count(p, -1)
	}
	q.cells[cell] = parts
}

func (q *Quota) system(number uint32) *system {
	if q.systems[number] == nil {
		q.systems[number] = &system{number: number}
	}
	return q.systems[number]
}

func (q *Quota) count(p part, change int32) {
	wasOver := p.over(q.limit)
	p.prefixes += change
	if p.isProven {
		p.proven += change
	}
	p.weigh(q.limit)
	q.stale = q.stale || wasOver || p.over(q.limit)
	if p.prefixes == 0 {
		delete(q.systems, p.number)
	}
}

// Weight returns the chance that a draw of a cell stands for any of its hosts. It is 0 for an empty cell.
func (q *Quota) Weight(cell int) (most float64) {
	for _, p := range q.cells[cell] {
		most = max(most, p.weight())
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
	for _, p := range q.cells[cell] {
		if p.number == as {
			return p.weight()
		}
	}
	return 0
}

// UsualWeight returns that of an AS's proven prefixes.
func (q *Quota) UsualWeight(as uint32) float64 {
	if s := q.systems[as]; s != nil {
		return s.ofProven
	}
	return 1
}

// Excess returns by how much the weights of all cells fall short of their number.
func (q *Quota) Excess() float64 {
	if q.stale {
		q.excess, q.lots, q.stale = 0, 0, false
		for cell, parts := range q.cells {
			if len(parts) > 0 {
				weight := q.Weight(cell)
				q.excess, q.lots = q.excess+1-weight, q.lots+weight*(1-weight)
			}
		}
	}
	return q.excess
}

// Lots returns the variance of the number of draws that stand, if each cell is drawn once.
func (q *Quota) Lots() float64 {
	q.Excess()
	return q.lots
}
