package memory

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// UseMap lets no AS count for more than limit prefixes. A nil lookup ends that.
func (p *Memory) UseMap(lookup func(netip.Addr) uint32, limit float64) {
	p.quota, p.limit = nil, quota.Effective(limit)
	if lookup != nil {
		p.quota = quota.New(lookup)
	}
	for cell := range p.Cells() {
		p.changed(Cell(cell))
	}
	p.setBar(p.bar)
}

// setBar scales the cap too, since each prefix that is held stands for more under a lower bar.
func (p *Memory) setBar(bar uint64) {
	if p.bar = bar; p.quota != nil {
		p.quota.SetCap(max(1, p.limit/p.standsFor()))
	}
}

// Draw is Hosts for a cell that was drawn at random. It leaves out the hosts that their AS's quota
// skips under lot, which must be a fresh random number. If the key is zero, draw another cell.
func (p *Memory) Draw(cell Cell, lot uint64, hosts []prefix.Host) (prefix.Key, []prefix.Host) {
	if p.quota == nil {
		return p.Hosts(cell, hosts)
	}
	chance := quota.Lot(lot)
	if chance >= p.quota.Weight(int(cell)) {
		return 0, hosts
	}
	key, all := p.Hosts(cell, hosts)
	kept := slices.DeleteFunc(all[len(hosts):], func(h prefix.Host) bool { return !p.quota.Allows(int(cell), h, chance) })
	return key, all[:len(hosts)+len(kept)]
}

// DrawPrefix is Draw for a prefix that was drawn by its key. It appends nothing if the memory lacks that.
func (p *Memory) DrawPrefix(key prefix.Key, lot uint64, hosts []prefix.Host) []prefix.Host {
	if cell, found := p.table.cellOf(key); found {
		_, hosts = p.Draw(cell, lot, hosts)
	}
	return hosts
}

// Prefixes yields the key of each that is held.
func (p *Memory) Prefixes(yield func(prefix.Key) bool) {
	for cell := range Cell(p.table.cells) {
		if p.table.at(cell).form != empty && !yield(p.table.key(cell)) {
			return
		}
	}
}

// Cap returns how many prefixes an AS counts for at most. It is infinite without a map.
func (p *Memory) Cap() float64 {
	if p.quota == nil {
		return math.Inf(1)
	}
	return p.quota.Cap() * p.standsFor()
}

// WeightOf returns what a prefix counts for at an AS that has answered there.
func (p *Memory) WeightOf(key prefix.Key, as uint32) (weight float64) {
	if p.quota == nil {
		return 1
	}
	if cell, found := p.table.cellOf(key); found {
		weight = p.quota.WeightOf(int(cell), as)
	}
	return cmp.Or(weight, p.quota.UsualWeight(as))
}

// Providers returns how many prefixes it has heard of in each AS that has several. It is empty without a map.
func (p *Memory) Providers() map[uint32]float64 {
	sizes := map[uint32]float64{}
	if p.quota != nil {
		for as, prefixes := range p.quota.Systems {
			sizes[as] = float64(prefixes) * p.standsFor()
		}
	}
	return sizes
}

// CappedAS returns a host's AS if that is over its cap, or else zero.
func (p *Memory) CappedAS(h prefix.Host) uint32 {
	if p.quota == nil {
		return 0
	}
	return p.quota.CappedAS(h)
}

// hasCapped reports whether a prefix has a host in an AS that is over its cap.
func (p *Memory) hasCapped(key prefix.Key) bool {
	if p.quota == nil {
		return false
	}
	cell, found := p.table.cellOf(key)
	return found && p.quota.HasCapped(int(cell))
}

// weight returns the number of prefixes held, with each AS counted up to its cap.
func (p *Memory) weight() float64 {
	if p.quota == nil {
		return float64(p.Len())
	}
	return float64(p.Len()) - p.quota.Excess()
}

// changed must follow every change to a cell.
func (p *Memory) changed(cell Cell) {
	if p.quota != nil {
		var e entry
		p.table.load(cell, &e)
		_, hosts := p.Hosts(cell, make([]prefix.Host, 0, Places))
		p.quota.Set(int(cell), hosts, e.proven())
	}
}

func (p *Memory) add(e *entry) Cell {
	cell := p.table.add(e)
	p.changed(cell)
	return cell
}

func (p *Memory) save(cell Cell, e *entry) {
	p.table.save(cell, e)
	p.changed(cell)
}

func (p *Memory) remove(cell Cell) {
	p.table.remove(cell)
	p.changed(cell)
}
