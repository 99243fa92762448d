package memory

import "github.com/tessellate/peersample/internal/node/protocol/prefix"

// Places is the number of hosts remembered for each prefix.
const Places = 4

const (
	keyMask   = 1<<prefix.KeyBits - 1
	provenBit = 1 << prefix.KeyBits
	// wideShift is where the bits begin that mark a place as IPv6.
	wideShift = prefix.KeyBits + 1
)

// entry is one prefix. Used places come first, and an unused one has port 0.
// An IPv6 place holds a position in Memory.wide.
type entry struct {
	bits  uint64
	addrs [Places]uint32
	ports [Places]uint16
}

func (e *entry) key() prefix.Key   { return prefix.Key(e.bits & keyMask) }
func (e *entry) proven() bool      { return e.bits&provenBit != 0 }
func (e *entry) full() bool        { return e.ports[Places-1] != 0 }
func (e *entry) isWide(i int) bool { return e.bits>>(wideShift+i)&1 != 0 }

func (e *entry) count() int {
	n := 0
	for n < Places && e.ports[n] != 0 {
		n++
	}
	return n
}

func (e *entry) swap(i, j int) {
	e.addrs[i], e.addrs[j] = e.addrs[j], e.addrs[i]
	e.ports[i], e.ports[j] = e.ports[j], e.ports[i]
	if e.isWide(i) != e.isWide(j) {
		e.bits ^= 1<<(wideShift+i) | 1<<(wideShift+j)
	}
}

func (p *Memory) host(e *entry, i int) prefix.Host {
	if e.isWide(i) {
		addr := p.wide.items[e.addrs[i]]
		return prefix.Host{Hi: addr[0], Lo: addr[1], Port: e.ports[i]}
	}
	return prefix.V4(e.addrs[i], e.ports[i])
}

// place returns the place of h, or -1.
func (p *Memory) place(e *entry, h prefix.Host) int {
	for i := range Places {
		// Most hosts have the same port, so the address is the quicker way to say no.
		if (e.addrs[i] == uint32(h.Lo) || e.isWide(i)) && p.host(e, i) == h {
			return i
		}
	}
	return -1
}

func (p *Memory) put(e *entry, i int, h prefix.Host) {
	p.clear(e, i)
	e.addrs[i], e.ports[i] = uint32(h.Lo), h.Port
	if !h.Is4() {
		e.addrs[i] = p.wide.add([2]uint64{h.Hi, h.Lo})
		e.bits |= 1 << (wideShift + i)
	}
}

func (p *Memory) clear(e *entry, i int) {
	if e.isWide(i) {
		p.wide.remove(e.addrs[i])
		e.bits &^= 1 << (wideShift + i)
	}
	e.addrs[i], e.ports[i] = 0, 0
}
