package quota

// holders are the ASes of one prefix's hosts, of which a memory keeps four at most.
type holders struct {
	ases  [4]uint32
	count uint8
	// proven says that the first has the proven host.
	proven bool
}

func (h *holders) all() []uint32 { return h.ases[:h.count] }

// cells has the holders of each cell of a memory. Most prefixes have one AS, and take 4 bytes.
type cells struct {
	// packed has a form, and above it the AS of a lone one, or else a position in whole.
	packed []uint32
	whole  []holders
	// free are the unused positions there.
	free []uint32
}

// The forms of a cell.
const (
	empty = iota
	lone
	loneProven
	whole

	formBits = 2
	formMask = 1<<formBits - 1
)

func (c *cells) at(cell int) holders {
	switch p := c.packed[cell]; p & formMask {
	case empty:
		return holders{}
	case whole:
		return c.whole[p>>formBits]
	default:
		return holders{ases: [4]uint32{p >> formBits}, count: 1, proven: p&formMask == loneProven}
	}
}

// swap stores a cell's holders, and returns those that it had.
func (c *cells) swap(cell int, h holders) (was holders) {
	for cell >= len(c.packed) {
		c.packed = append(c.packed, empty)
	}
	if was = c.at(cell); was == h {
		return was
	}
	if p := c.packed[cell]; p&formMask == whole {
		c.free = append(c.free, p>>formBits)
	}
	switch as := h.ases[0] << formBits; {
	case h.count == 0:
		c.packed[cell] = empty
	case h.count > 1 || as>>formBits != h.ases[0]:
		c.packed[cell] = c.keepWhole(h)<<formBits | whole
	case h.proven:
		c.packed[cell] = as | loneProven
	default:
		c.packed[cell] = as | lone
	}
	return was
}

func (c *cells) keepWhole(h holders) (position uint32) {
	last := len(c.free) - 1
	if last < 0 {
		c.whole = append(c.whole, h)
		return uint32(len(c.whole) - 1)
	}
	position, c.free = c.free[last], c.free[:last]
	c.whole[position] = h
	return position
}
