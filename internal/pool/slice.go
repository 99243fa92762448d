package pool

import (
	"bytes"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// listings say what the node passes on of each prefix, when asked for a slice of its memory.
//
// If nodes passed on whatever they were told, every ghost that got past one node
// would reach all. So a prefix is listed only once a host there is confirmed, and by
// the host that was confirmed last, which is the likeliest to be live.
type listings struct {
	// places has that host's for each cell, plus one, or zero if the prefix is not listed.
	places []uint8
	// buckets is an array of its own, so that it can be searched many cells at a time.
	buckets []uint8
	// held and listed count the prefixes in each bucket.
	held, listed [wire.Buckets]uint16
}

// enter puts a new prefix, not yet listed, in its bucket.
func (l *listings) enter(cell Cell, bucket uint8) {
	if int(cell) == len(l.places) {
		l.places, l.buckets = append(l.places, 0), append(l.buckets, 0)
	}
	l.buckets[cell] = bucket
	l.held[bucket]++
}

// list confirms the host in a place. Place -1 takes the prefix off the list.
func (l *listings) list(cell Cell, place int) {
	l.listed[l.buckets[cell]] += uint16(min(place+1, 1) - min(int(l.places[cell]), 1))
	l.places[cell] = uint8(place + 1)
}

func (p *Pool) remove(cell Cell) {
	p.list(cell, -1)
	p.held[p.buckets[cell]]--
	p.table.remove(cell)
}

// Count returns how many prefixes of a slice are held, and how many of those are listed.
func (p *Pool) Count(s wire.Slice) (held, listed int) {
	for i := range s.Width() {
		held, listed = held+int(p.held[s.First+uint8(i)]), listed+int(p.listed[s.First+uint8(i)])
	}
	return held, listed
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
			if cell += bytes.IndexByte(p.buckets[cell:], bucket); p.places[cell] != 0 {
				cells, entries = append(cells, Cell(cell)), append(entries, p.table.at(Cell(cell)))
			}
		}
	}
	p.warmed += p.table.fetch(entries)
	var e entry
	for _, cell := range cells {
		p.table.load(cell, &e)
		hosts = append(hosts, p.host(&e, int(p.places[cell]-1)))
	}
	return hosts, total > limit
}
