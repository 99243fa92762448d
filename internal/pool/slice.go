package pool

import (
	"slices"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// listing says what the node passes on of one prefix, when asked for a slice of its memory.
//
// If nodes passed on whatever they were told, every ghost that got past one node
// would reach all. So a prefix is listed only once the node has heard from it, or of
// it twice, and by the host that was last so confirmed, which is the likeliest to be live.
type listing struct {
	// place is that host's, plus one, or zero if the prefix is not listed.
	place  uint8
	bucket uint8
}

// list confirms the host in a place.
func (p *Pool) list(cell Cell, place int, h prefix.Host) {
	if int(cell) < len(p.listings) && int(p.listings[cell].place) == place+1 {
		return
	}
	p.unlist(cell)
	if missing := int(cell) + 1 - len(p.listings); missing > 0 {
		p.listings = append(p.listings, make([]listing, missing)...)
	}
	p.listings[cell] = listing{uint8(place + 1), p.bucketOf(h)}
	p.listed[p.listings[cell].bucket]++
}

// unlist reports whether the prefix was listed.
func (p *Pool) unlist(cell Cell) bool {
	if !p.isListed(cell) {
		return false
	}
	p.listed[p.listings[cell].bucket]--
	p.listings[cell].place = 0
	return true
}

func (p *Pool) isListed(cell Cell) bool {
	return int(cell) < len(p.listings) && p.listings[cell].place != 0
}

// AppendSlice appends a host of each listed prefix in a slice, bucket by bucket, up
// to limit of them. It reports whether there are more.
func (p *Pool) AppendSlice(hosts []prefix.Host, s wire.Slice, limit int) (_ []prefix.Host, more bool) {
	// next is the position of each bucket's next host.
	var next [wire.Buckets]int
	total, buckets := 0, 0
	for ; buckets < s.Width() && total <= limit; buckets++ {
		next[buckets] = total
		total += int(p.listed[s.First+uint8(buckets)])
	}
	start, size := len(hosts), min(total, limit)
	hosts = slices.Grow(hosts, size)[:start+size]
	var e entry
	for cell, l := range p.listings {
		if at := l.bucket - s.First; int(at) < buckets && l.place != 0 && next[at] < size {
			p.table.load(Cell(cell), &e)
			hosts[start+next[at]] = p.host(&e, int(l.place-1))
			next[at]++
		}
	}
	return hosts, total > limit
}
