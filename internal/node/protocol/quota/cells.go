package quota

// holders are the ASes of one prefix's hosts, of which a memory keeps four at most.
type holders struct {
	ases  [4]uint32
	count uint8
	// proven says that the first has the proven host.
	proven bool
}

func (h *holders) all() []uint32 { return h.ases[:h.count] }

// cells has the holders of each cell of a memory. Nine prefixes in ten have one AS, and take 4 bytes.
type cells struct {
	// packed has a form, and above it the AS of a lone one.
	packed []uint32
	whole  map[uint16]holders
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
		return c.whole[uint16(cell)]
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
	if c.packed[cell] == whole {
		delete(c.whole, uint16(cell))
	}
	switch as := h.ases[0] << formBits; {
	case h.count == 0:
		c.packed[cell] = empty
	case h.count > 1 || as>>formBits != h.ases[0]:
		c.packed[cell], c.whole[uint16(cell)] = whole, h
	case h.proven:
		c.packed[cell] = as | loneProven
	default:
		c.packed[cell] = as | lone
	}
	return was
}
