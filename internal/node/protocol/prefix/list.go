package prefix

import "slices"

// List holds many hosts for long. An IPv4 host takes 6 bytes in it, where a Host takes 24. The zero List is empty.
type List struct {
	// packed has an IPv4 host's address and port, or else zeros that stand for the next of whole.
	packed [][3]uint16
	whole  []Host
}

// ListOf returns a list with these hosts.
func ListOf(hosts []Host) List {
	l := List{packed: make([][3]uint16, len(hosts))}
	for i, h := range hosts {
		if h.Is4() && h.Port != 0 {
			l.packed[i] = [3]uint16{uint16(h.Lo >> 16), uint16(h.Lo), h.Port}
		} else {
			l.whole = append(l.whole, h)
		}
	}
	return l
}

// Len returns the number of its hosts.
func (l List) Len() int { return len(l.packed) }

// All yields them in order.
func (l List) All(yield func(Host) bool) {
	whole := l.whole
	for _, p := range l.packed {
		h := V4(uint32(p[0])<<16|uint32(p[1]), p[2])
		if h.Port == 0 {
			h, whole = whole[0], whole[1:]
		}
		if !yield(h) {
			return
		}
	}
}

// Hosts returns them in a new slice.
func (l List) Hosts() []Host { return slices.AppendSeq(make([]Host, 0, l.Len()), l.All) }
