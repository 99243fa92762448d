package pool

import "github.com/tessellate/peersample/internal/prefix"

// chunkSize packed entries fill one of the allocator's pages.
const chunkSize = 8 << 10 / 14

// store holds the entry of each cell. Entries are most of a node's memory, so
// the usual one takes 14 bytes: an IPv4 /16 whose hosts listen on the network's
// usual port and on at most one other. Any other is kept whole, on the side.
type store struct {
	chunks []*[chunkSize]packed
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
	// count is the number of hosts, or isWhole.
	count uint8
	// flags has bit i set if place i has otherPort, and packedProven.
	flags uint8
}

const (
	isWhole      = Places + 1
	packedProven = 1 << Places
)

func (s *store) at(cell Cell) *packed { return &s.chunks[cell/chunkSize][cell%chunkSize] }

// extend makes room for a number of cells.
func (s *store) extend(cells int) {
	if cells > len(s.chunks)*chunkSize {
		s.chunks = append(s.chunks, new([chunkSize]packed))
	}
}

// key returns the prefix in a cell that is in use.
func (s *store) key(cell Cell) prefix.Key {
	p := s.at(cell)
	if p.count == isWhole {
		return s.whole.items[p.high].key()
	}
	return prefix.Slash16(p.high)
}

// load copies a cell's entry to e. That of an empty cell is zero.
func (s *store) load(cell Cell, e *entry) {
	switch p := s.at(cell); p.count {
	case 0:
		*e = entry{}
	case isWhole:
		*e = s.whole.items[p.high]
	default:
		*e = entry{bits: uint64(prefix.Slash16(p.high))}
		if p.flags&packedProven != 0 {
			e.bits |= provenBit
		}
		ports := [2]uint16{s.usualPort, p.otherPort}
		for i, low := range p.lows[:p.count] {
			e.addrs[i], e.ports[i] = uint32(p.high)<<16|uint32(low), ports[p.flags>>i&1]
		}
	}
}

// save makes e a cell's entry. The zero entry empties the cell.
func (s *store) save(cell Cell, e *entry) {
	if s.usualPort == 0 {
		s.usualPort = e.ports[0]
	}
	p := s.at(cell)
	if p.count == isWhole {
		s.whole.remove(uint32(p.high))
	}
	if !s.pack(e, p) {
		*p = packed{high: uint16(s.whole.add(*e)), count: isWhole}
	}
}

// pack writes e to p, and reports whether that lost nothing.
func (s *store) pack(e *entry, p *packed) bool {
	*p = packed{high: uint16(e.addrs[0] >> 16), count: uint8(e.count())}
	if e.proven() {
		p.flags = packedProven
	}
	for i, port := range e.ports[:p.count] {
		if e.isWide(i) || uint16(e.addrs[i]>>16) != p.high {
			return false
		}
		p.lows[i] = uint16(e.addrs[i])
		if port == s.usualPort {
			continue
		}
		if p.otherPort != 0 && p.otherPort != port {
			return false
		}
		p.otherPort, p.flags = port, p.flags|1<<i
	}
	return p.count == 0 || e.key() == prefix.Slash16(p.high)
}
