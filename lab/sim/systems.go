package sim

import (
	"encoding/binary"
	"net/netip"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
)

// systems is the IPv4 part of an AS map, decoded. It answers in two reads, where the map runs a program.
// That takes about 20 MiB, which all nodes of a run share and one daemon could not spare.
type systems struct {
	of *asmap.Map
	// bySlash16 has an AS, or else divided and a position in bySlash24.
	bySlash16 [1 << 16]uint32
	// bySlash24 has an AS, or else divided.
	bySlash24 [][1 << 8]uint32
}

// divided marks a range with several ASes. The map's format has no room for an AS so large.
const divided = 1 << 31

// decodedLookup returns what stands for a map's Lookup, or nil for no map.
func decodedLookup(m *asmap.Map) func(netip.Addr) uint32 {
	if m == nil {
		return nil
	}
	s := &systems{of: m}
	for route, as := range m.Routes() {
		if route.Addr().Is4() {
			s.add(route, as)
		}
	}
	return s.lookup
}

func (s *systems) add(route netip.Prefix, as uint32) {
	high, middle := slash24Of(route.Addr())
	if route.Bits() <= 16 {
		fill(s.bySlash16[high:][:1<<(16-route.Bits())], as)
		return
	}
	if s.bySlash16[high] == 0 {
		s.bySlash16[high] = divided | uint32(len(s.bySlash24))
		s.bySlash24 = append(s.bySlash24, [1 << 8]uint32{})
	}
	if part := s.bySlash24[s.bySlash16[high]&^divided][middle:]; route.Bits() <= 24 {
		fill(part[:1<<(24-route.Bits())], as)
	} else {
		part[0] = divided
	}
}

func (s *systems) lookup(addr netip.Addr) uint32 {
	if !addr.Is4() {
		return s.of.Lookup(addr)
	}
	high, middle := slash24Of(addr)
	as := s.bySlash16[high]
	if as&divided != 0 {
		as = s.bySlash24[as&^divided][middle]
	}
	if as == divided {
		return s.of.Lookup(addr)
	}
	return as
}

func slash24Of(addr netip.Addr) (high uint16, middle uint8) {
	raw := addr.As4()
	return binary.BigEndian.Uint16(raw[:]), raw[2]
}

func fill(ranges []uint32, as uint32) {
	for i := range ranges {
		ranges[i] = as
	}
}
