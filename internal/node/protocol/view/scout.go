package view

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
)

// While lists are long in coming, or the memory is too small, no draw can be part of the first view. A node draws all the same, to count who is there and
// to say that it has come. That takes no signature, since attackers could sign anyway. So most such draws are scouts: their
// answers are not verified, and get no seat. The rest give the holders that gossip needs.

// scoutsPerSeat leave about fifty holders.
const scoutsPerSeat = 3

type scouts struct {
	// last says for each slot whether its latest draw was one.
	last [standingSlots]bool
	// inRow counts them since the last draw for a seat.
	inRow int
	// translated says that the latest answer over IPv4 has seen the node at another address than its own. The vote on that needs every holder.
	translated bool
}

// sendsScout decides whether a slot's coming draw is one.
func (v *View) sendsScout(i int) bool {
	if isExtra(i) {
		return false
	}
	s := &v.scouts
	needsSeats := v.gate.Open() || v.x.Now() < v.partial || s.translated || v.amongFew()
	inVain := v.awaited.Long || v.memory.Population() < v.gate.Needed() && !v.gate.Hopeful()
	if s.last[i] = inVain && !needsSeats && s.inRow < scoutsPerSeat; s.last[i] {
		s.inRow++
	} else {
		s.inRow = 0
	}
	return s.last[i]
}

func (s *scouts) noteAnswer(r *exchange.Reply) {
	if r.Host.Is4() {
		s.translated = !r.Direct
	}
}

// scoutsFrom counts those from a time on. The meter takes them for draws, but they add nothing to a first view.
func (v *View) scoutsFrom(from time.Duration) (count int) {
	for i, scouted := range v.scouts.last {
		if scouted && v.slots[i].drawn >= from {
			count++
		}
	}
	return count
}
