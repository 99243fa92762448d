package view

import "encoding/binary"

// mostSlots are those of a node that draws as fast as it may.
const mostSlots = 640

// round collects slots, with no holder's prefix or key twice.
type round struct {
	picked [mostSlots]uint16
	size   int
	// These are open-addressed, and hold a picked slot's number plus one.
	byPrefix, byKey [1024]uint16
}

// add reports whether slot i was taken.
func (r *round) add(slots []slot, i uint16) bool {
	p := &slots[i].holder
	prefix := seek(&r.byPrefix, uint64(p.Prefix), func(j uint16) bool { return slots[j].holder.Prefix == p.Prefix })
	key := seek(&r.byKey, binary.LittleEndian.Uint64(p.Key[:]), func(j uint16) bool { return slots[j].holder.Key == p.Key })
	if *prefix != 0 || *key != 0 {
		return false
	}
	*prefix, *key, r.picked[r.size], r.size = i+1, i+1, i, r.size+1
	return true
}

func seek(table *[1024]uint16, word uint64, same func(slot uint16) bool) *uint16 {
	for at := word * 0x9e3779b97f4a7c15 >> 54; ; at++ {
		if entry := &table[at%1024]; *entry == 0 || same(*entry-1) {
			return entry
		}
	}
}
