// Package memory is what the manual and the other packages call "the memory": every
// prefix that a node has heard of, once, with room for a few hosts.
//
// An attacker wants to take more of it by talking more, or to push honest hosts
// out by naming dead ones. So hearing of a prefix again adds no weight, a prefix
// keeps the [Places] hosts that rank best under a secret seed, and hearsay
// replaces a host only where another, proven one is safe from it.
package memory

import (
	"math"
	"math/rand/v2"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// Capacity is the most prefixes that a memory holds: more than IPv4 has public /16s.
const Capacity = math.MaxUint16

const (
	// A full memory lowers its bar by one part in barSteps, so it is sifted only once for thousands of prefixes.
	barSteps = 16
	// The bar is lifted when all prefixes would fit in relaxedShare of the room. That is two
	// steps under full, so that it does not go up and down.
	relaxedShare = 7.0 / 8
)

// Cell is a prefix's position, which stays the same while it is remembered.
type Cell uint16

// Novelty is what a host would add to the memory.
type Novelty uint8

// The degrees of novelty.
const (
	// Known: nothing.
	Known Novelty = iota
	// NewPrefix: a prefix.
	NewPrefix
	// FreePlace: a host, in a prefix that has room.
	FreePlace
	// Crowded: it competes for a place, in a prefix that has a proven host.
	Crowded
	// Contested: the prefix is full of unproven hosts. Any of them may be the
	// only live one, so hearsay replaces none.
	Contested
)

// Memory is a set of prefixes. It is not safe for concurrent use.
type Memory struct {
	table table
	// wide holds the IPv6 addresses of all entries.
	wide shelf[[2]uint64]
	// When more prefixes exist than fit, the memory keeps those whose secret rank
	// is at most bar. Attackers are heard first and most often, so any other
	// choice would favour them.
	rank     keyed.Hash
	bar      uint64
	capacity int
	// quota is nil without an AS map.
	quota *quota.Quota
	// limit is the cap on an AS.
	limit float64
	// renewing is set while the hosts of full prefixes may have left.
	renewing bool
}

// New returns an empty memory that holds up to capacity prefixes.
func New(capacity int, random *rand.Rand) *Memory {
	return &Memory{
		table:    newTable(random.Uint64()),
		rank:     keyed.New(random),
		bar:      math.MaxUint64,
		capacity: min(capacity, Capacity),
	}
}

// Len returns the number of prefixes held.
func (p *Memory) Len() int { return p.table.len }

// Population returns how many prefixes a draw is from: none is drawn more than once in so many.
// It is less than Len where an AS is over its cap, and after an overflow includes those that did not fit.
func (p *Memory) Population() float64 { return p.weight() * p.standsFor() }

// Held returns the share of the prefixes for which there is room.
func (p *Memory) Held() float64 { return 1 / p.standsFor() }

// standsFor estimates how many prefixes there are for each one held.
func (p *Memory) standsFor() float64 { return math.MaxUint64 / float64(p.bar) }

// Cells returns a number above every cell in use.
func (p *Memory) Cells() int { return p.table.cells }

// Hosts appends the hosts in a cell, a proven one first. The key is zero for an
// empty cell.
func (p *Memory) Hosts(cell Cell, hosts []prefix.Host) (prefix.Key, []prefix.Host) {
	if int(cell) >= p.table.cells {
		return 0, hosts
	}
	var e entry
	p.table.load(cell, &e)
	for i := range e.count() {
		hosts = append(hosts, p.host(&e, i))
	}
	return e.key(), hosts
}

// AppendHosts appends the hosts of a prefix.
func (p *Memory) AppendHosts(hosts []prefix.Host, key prefix.Key) []prefix.Host {
	if cell, found := p.table.cellOf(key); found {
		_, hosts = p.Hosts(cell, hosts)
	}
	return hosts
}

// CellOf returns the cell of a prefix, and whether a host has a place there.
func (p *Memory) CellOf(key prefix.Key, h prefix.Host) (_ Cell, remembered bool) {
	var e entry
	cell, found := p.table.find(key, &e)
	return cell, found && p.place(&e, h) >= 0
}

// Classify tells what hearing of h would add.
func (p *Memory) Classify(key prefix.Key, h prefix.Host) Novelty {
	var e entry
	if cell, found := p.table.cellOf(key); found {
		if packed := p.table.at(cell); packed.form != whole {
			return p.table.classify(packed, h)
		}
		p.table.load(cell, &e)
	}
	return p.classify(&e, key, h)
}

// classify takes the zero entry for a prefix that has none.
func (p *Memory) classify(e *entry, key prefix.Key, h prefix.Host) Novelty {
	switch {
	case e.bits == 0 && p.barred(key):
		return Known
	case e.bits == 0:
		return NewPrefix
	case p.place(e, h) >= 0:
		return Known
	case !e.full():
		return FreePlace
	case e.proven():
		return Crowded
	}
	return Contested
}

// Hear records hearsay, and returns what it was worth.
func (p *Memory) Hear(key prefix.Key, h prefix.Host) Novelty {
	novelty, _ := p.hear(key, h, new(entry))
	return novelty
}

// hear leaves a copy of the prefix's entry in e, which must be zero, and stays
// so if the prefix is barred.
func (p *Memory) hear(key prefix.Key, h prefix.Host, e *entry) (Novelty, Cell) {
	cell, _ := p.table.find(key, e)
	novelty := p.classify(e, key, h)
	switch novelty {
	case NewPrefix:
		p.makeRoom()
		if p.barred(key) {
			return Known, 0
		}
		e.bits = uint64(key)
		p.put(e, 0, h)
		cell = p.add(e)
	case FreePlace:
		p.put(e, e.count(), h)
		p.save(cell, e)
	case Crowded, Contested:
		if i := p.yielded(e, h); i < Places {
			p.put(e, i, h)
			p.save(cell, e)
		}
	case Known:
	}
	return novelty, cell
}

// Vouch records a host that has shown it receives packets. It becomes its
// prefix's proven host only if there is none, so that calling often gains nothing.
func (p *Memory) Vouch(key prefix.Key, h prefix.Host) Novelty {
	var e entry
	novelty, cell := p.hear(key, h, &e)
	if e.bits != 0 && !e.proven() {
		p.anchor(cell, &e, h)
	}
	return novelty
}

// Prove makes a host that has just answered a draw its prefix's proven host.
func (p *Memory) Prove(key prefix.Key, h prefix.Host) {
	var e entry
	_, cell := p.hear(key, h, &e)
	if e.bits != 0 {
		p.anchor(cell, &e, h)
	}
}

// Forget drops a host, and its prefix with the last one. A proven host stays
// if keepProven is set. It reports whether the prefix has lost its proven or
// last host, or would have.
func (p *Memory) Forget(key prefix.Key, h prefix.Host, keepProven bool) bool {
	var e entry
	cell, found := p.table.find(key, &e)
	i := p.place(&e, h)
	if !found || i < 0 {
		return false
	}
	wasProven, last := i == 0 && e.proven(), e.count()-1
	if wasProven && keepProven {
		return true
	}
	e.swap(i, last)
	p.clear(&e, last)
	if wasProven {
		e.bits &^= provenBit
	}
	if last == 0 {
		p.remove(cell)
		p.relax()
	} else {
		p.save(cell, &e)
	}
	return wasProven || last == 0
}

// anchor moves h to the first place, which hearsay never takes.
func (p *Memory) anchor(cell Cell, e *entry, h prefix.Host) {
	if i := p.place(e, h); i >= 0 {
		e.swap(0, i)
	} else {
		// The host that was first competes for the other places, so the one that goes is the weakest.
		former := p.host(e, 0)
		p.put(e, 0, h)
		if i := p.weakest(e, former); i < Places {
			p.put(e, i, former)
		}
	}
	e.bits |= provenBit
	p.save(cell, e)
}

func (p *Memory) barred(key prefix.Key) bool {
	return p.bar != math.MaxUint64 && p.rank.Sum(uint64(key), 0, 0) > p.bar
}

// makeRoom lowers the bar until a cell is free.
func (p *Memory) makeRoom() {
	for p.Len() >= p.capacity {
		p.setBar(p.bar - p.bar/barSteps)
		for cell := range Cell(p.table.cells) {
			var e entry
			p.table.load(cell, &e)
			if e.key() != 0 && p.barred(e.key()) {
				for i := range e.count() {
					p.clear(&e, i)
				}
				p.remove(cell)
			}
		}
	}
}

// relax lifts the bar once everything would fit again.
func (p *Memory) relax() {
	if p.bar != math.MaxUint64 && float64(p.Len())*p.standsFor() < float64(p.capacity)*relaxedShare {
		p.setBar(math.MaxUint64)
	}
}
