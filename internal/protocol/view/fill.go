package view

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// In a small network many seats hold one prefix, so a round meets some prefixes twice. If it took more
// seats for those, a client would be through the view in under 20 rounds. But the view then holds
// most of the network, and a random one of its prefixes is nearly as good as a fresh draw.

// isSmall reports whether the view holds six sevenths of the live prefixes.
func (v *View) isSmall() bool { return v.gate.Meter.Live() < float64(len(v.slots)/2) }

// fillUp adds seated prefixes until a round has count, or all. Those that are seated only
// on standby keep the small chance that their seats give them, and the others share the rest evenly.
func (v *View) fillUp(now time.Duration, r *round, count int) {
	var active round
	seats, start := make([]uint16, 0, mostSlots), v.x.Random.IntN(len(v.slots))
	for n := range v.slots {
		if i := uint16((start + n) % len(v.slots)); now < v.until[i] {
			seats = append(seats, i)
			if v.slots[i].flags&wire.Standby == 0 {
				active.add(v.slots, i)
			}
		}
	}
	others := active.picked[:active.size]
	for r.size < count && len(seats) > 0 {
		switch seat := v.pickLast(seats); {
		case r.has(v.slots, seat):
			seats = seats[:len(seats)-1]
		case active.has(v.slots, seat):
			for !r.add(v.slots, v.pickLast(others)) {
				others = others[:len(others)-1]
			}
		default:
			r.add(v.slots, seat)
		}
	}
}

// pickLast moves a random slot to the end, and returns it.
func (v *View) pickLast(slots []uint16) uint16 {
	k, last := v.x.Random.IntN(len(slots)), len(slots)-1
	slots[k], slots[last] = slots[last], slots[k]
	return slots[last]
}
