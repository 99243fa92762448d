package view

const (
	// The table of a round has room for mostSlots, and to spare.
	tableBits = 10
	// goldenRatio spreads neighbouring prefixes over that table.
	goldenRatio = 0x9e3779b97f4a7c15
)

// round collects slots, with no holder's prefix twice. Keys play no part: attackers
// have one for each address, so any rule about keys would cost only honest hosts.
type round struct {
	picked [mostSlots]uint16
	size   int
	// table is open-addressed by prefix, and holds a picked slot's number plus one.
	// With a Go map, a round takes half as long again.
	table [1 << tableBits]uint16
}

// add reports whether slot i was taken.
func (r *round) add(slots []slot, i uint16) bool {
	place := r.place(slots, i)
	if *place != 0 {
		return false
	}
	*place = i + 1
	r.picked[r.size] = i
	r.size++
	return true
}

// first adds slot i, and returns the slot that was taken for its prefix.
func (r *round) first(slots []slot, i uint16) uint16 {
	r.add(slots, i)
	return *r.place(slots, i) - 1
}

// place returns that of slot i's prefix in the table.
func (r *round) place(slots []slot, i uint16) *uint16 {
	key := slots[i].holder.Prefix
	at := uint64(key) * goldenRatio >> (64 - tableBits)
	for r.table[at] != 0 && slots[r.table[at]-1].holder.Prefix != key {
		at = (at + 1) % uint64(len(r.table))
	}
	return &r.table[at]
}
