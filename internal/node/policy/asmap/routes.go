package asmap

import (
	"iter"
	"net/netip"
)

// Routes lists every range that the map knows with its AS, in the order of
// their addresses. The ranges do not overlap, and IPv4 has its four-byte form.
func (m *Map) Routes() iter.Seq2[netip.Prefix, uint32] {
	return func(yield func(netip.Prefix, uint32) bool) {
		walker{m.code, yield}.branch(0, path{}, 0)
	}
}

// A path is the leading bits of an address.
type path struct {
	bytes [16]byte
	bits  int
}

func (p path) then(bit uint32) path {
	p.bytes[p.bits/8] |= byte(bit&1) << (7 - p.bits%8)
	p.bits++
	return p
}

// A walker follows every branch of a program. Its methods return false once yield has.
type walker struct {
	code  program
	yield func(netip.Prefix, uint32) bool
}

func (w walker) branch(at int, p path, fallback uint32) bool {
	switch op, operand, next := w.code.instruction(at); op {
	case opJump:
		return w.branch(next, p.then(0), fallback) && w.branch(next+int(operand), p.then(1), fallback)
	case opMatch:
		return w.match(next, p, fallback, operand, patternLen(operand))
	case opDefault:
		return w.branch(next, p, operand)
	default:
		return w.leaf(p, operand)
	}
}

// match follows the last bits of a pattern. Whatever strays from it has the fallback.
func (w walker) match(next int, p path, fallback, pattern uint32, left int) bool {
	switch {
	case left == 0:
		return w.branch(next, p, fallback)
	case pattern>>(left-1)&1 == 1:
		return w.leaf(p.then(0), fallback) && w.match(next, p.then(1), fallback, pattern, left-1)
	}
	return w.match(next, p.then(0), fallback, pattern, left-1) && w.leaf(p.then(1), fallback)
}

func (w walker) leaf(p path, as uint32) bool {
	if as == 0 {
		return true
	}
	addr := netip.AddrFrom16(p.bytes).Unmap()
	return w.yield(netip.PrefixFrom(addr, p.bits-(addressBits-addr.BitLen())), as)
}
