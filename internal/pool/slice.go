package pool

import (
	"bytes"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// listings say what the node passes on of each prefix, when asked for a slice of its memory.
//
// If nodes passed on whatever they were told, every ghost that got past one node
// would reach all. So a prefix is listed only once the node has heard from it, or of
// it twice, and by the host that was last so confirmed, which is the likeliest to be live.
type listings struct {
	// places has that host's for each cell, plus one, or zero if the prefix is not listed.
	places []uint8
	// buckets is an array of its own, so that it can be searched many cells at a time.
	buckets []uint8
}

// list confirms the host in a place.
func (p *Pool) list(cell Cell, place int, h prefix.Host) {
	l := &p.listings
	if p.isListed(cell) && int(l.places[cell]) == place+1 {
		return
	}
	p.unlist(cell)
	if missing := int(cell) + 1 - len(l.places); missing > 0 {
		l.places, l.buckets = append(l.places, make([]uint8, missing)...), append(l.buckets, make([]uint8, missing)...)
	}
	l.places[cell], l.buckets[cell] = uint8(place+1), p.bucketOf(h)
	p.listed[l.buckets[cell]]++
}

// unlist reports whether the prefix was listed.
func (p *Pool) unlist(cell Cell) bool {
	if !p.isListed(cell) {
		return false
	}
	p.listed[p.listings.buckets[cell]]--
	p.listings.places[cell] = 0
	return true
}

func (p *Pool) isListed(cell Cell) bool {
	return int(cell) < len(p.listings.places) && p.listings.places[cell] != 0
}

// AppendSlice appends a host of each listed prefix in a slice, bucket by bucket, up
// to limit of them. It reports whether there are more.
func (p *Pool) AppendSlice(hosts []prefix.Host, s wire.Slice, limit int) (_ []prefix.Host, more bool) {
	// The entries are fetched together, as in Warm.
	cells, entries, total := make([]Cell, 0, wire.MaxPacked), make([]*packed, 0, wire.MaxPacked), 0
	for i := 0; i < s.Width() && total <= limit; i++ {
		bucket := s.First + uint8(i)
		total += int(p.listed[bucket])
		for cell := 0; len(cells) < min(total, limit); cell++ {
			if cell += bytes.IndexByte(p.listings.buckets[cell:], bucket); p.isListed(Cell(cell)) {
				cells, entries = append(cells, Cell(cell)), append(entries, p.table.at(Cell(cell)))
			}
		}
	}
	p.warmed += p.table.fetch(entries)
	var e entry
	for _, cell := range cells {
		p.table.load(cell, &e)
		hosts = append(hosts, p.host(&e, int(p.listings.places[cell]-1)))
	}
	return hosts, total > limit
}
