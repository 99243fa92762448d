package memory

import "github.com/tessellate/peersample/internal/node/protocol/prefix"

// chunkSize packed entries fill one of the allocator's pages.
const (
	pageBytes   = 8 << 10
	packedBytes = 14
	chunkSize   = pageBytes / packedBytes
)

// store holds the entry of each cell. Entries are most of a node's memory, so
// the usual one takes 14 bytes: an IPv4 /16 whose hosts listen on the network's
// usual port and on at most one other. Any other is kept whole, on the side.
type store struct {
	chunks [][]packed
	whole  shelf[entry]
	// usualPort is that of the first host stored. A wrong guess costs only room.
	usualPort uint16
}

type packed struct {
	// high is the upper half of every address, and lows are the lower halves.
	// For a whole entry, high is its position on the shelf.
	high      uint16
	lows      [Places]uint16
	otherPort uint16
	// ports has two bits for each place: 0 if it is unused, or usual or other.
	ports uint8
	form  form
}

const usual, other = 1, 2

type form uint8

const (
	empty form = iota
	unproven
	proven
	whole
)

func (s *store) at(cell Cell) *packed { return &s.chunks[cell/chunkSize][cell%chunkSize] }

// extend makes room for a number of cells.
func (s *store) extend(cells int) {
	if cells > len(s.chunks)*chunkSize {
		s.chunks = append(s.chunks, make([]packed, chunkSize))
	}
}

// key returns the prefix in a cell that is in use.
func (s *store) key(cell Cell) prefix.Key {
	p := s.at(cell)
	if p.form == whole {
		return s.whole.items[p.high].key()
	}
	return prefix.Slash16(p.high)
}

// load copies a cell's entry to e. That of an empty cell is zero.
func (s *store) load(cell Cell, e *entry) {
	switch p := s.at(cell); p.form {
	case empty:
		*e = entry{}
	case whole:
		*e = s.whole.items[p.high]
	case unproven, proven:
		e.bits = uint64(prefix.Slash16(p.high)) | uint64(p.form-unproven)*provenBit
		// Unused places are filled too, since a branch on their number is hard to predict.
		high, ports := uint32(p.high)<<16, [4]uint16{usual: s.usualPort, other: p.otherPort}
		for i := range Places {
			e.addrs[i], e.ports[i] = high|uint32(p.lows[i]), ports[p.ports>>(2*i)&3]
		}
	}
}

// classify is Memory.classify for an entry that is not whole, without unpacking it.
func (s *store) classify(p *packed, h prefix.Host) Novelty {
	if h.Is4() && uint16(h.Lo>>16) == p.high {
		ports := [4]uint16{usual: s.usualPort, other: p.otherPort}
		for i := range Places {
			if p.lows[i] == uint16(h.Lo) && ports[p.ports>>(2*i)&3] == h.Port {
				return Known
			}
		}
	}
	switch {
	case p.ports>>(2*(Places-1)) == 0:
		return FreePlace
	case p.form == proven:
		return Crowded
	}
	return Contested
}

// save makes e a cell's entry. The zero entry empties the cell.
func (s *store) save(cell Cell, e *entry) {
	if s.usualPort == 0 {
		s.usualPort = e.ports[0]
	}
	p := s.at(cell)
	if p.form == whole {
		s.whole.remove(uint32(p.high))
	}
	*p = packed{}
	if e.bits != 0 && !s.pack(e, p) {
		*p = packed{high: uint16(s.whole.add(*e)), form: whole}
	}
}

// pack writes e to p, and reports whether that lost nothing.
func (s *store) pack(e *entry, p *packed) bool {
	p.high, p.form = uint16(e.addrs[0]>>16), unproven
	if e.proven() {
		p.form = proven
	}
	for i, port := range e.ports[:e.count()] {
		p.lows[i] = uint16(e.addrs[i])
		switch {
		case e.isWide(i) || uint16(e.addrs[i]>>16) != p.high:
			return false
		case port == s.usualPort:
			p.ports |= usual << (2 * i)
		case port == p.otherPort || p.otherPort == 0:
			p.ports, p.otherPort = p.ports|other<<(2*i), port
		default:
			return false
		}
	}
	return e.key() == prefix.Slash16(p.high)
}
