package view

import (
	"math"
	"math/rand/v2"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// portions keeps each AS to its weight in one round.
type portions struct {
	memory *memory.Memory
	byAS   map[uint32]quota.Portion
	lots   lots
}

// lots are a round's. Without them each AS gets the whole number in its cap, for which every round has room.
type lots struct {
	drawn bool
	seed  keyed.Hash
}

func drawLots(m *memory.Memory, random *rand.Rand) lots {
	if math.IsInf(m.Cap(), 1) {
		return lots{}
	}
	return lots{true, keyed.New(random)}
}

func (s *portions) begin(m *memory.Memory, l lots) {
	if s.byAS == nil {
		s.byAS = map[uint32]quota.Portion{}
	}
	s.memory, s.lots = m, l
	clear(s.byAS)
}

// take enters a peer of a prefix that the round lacks, if its AS may have it. A seat that is offered again has the same lot.
func (s *portions) take(p *Peer) bool {
	if p.AS == 0 {
		return true
	}
	var ofAS, ofSeat float64
	if s.lots.drawn {
		ofAS, ofSeat = quota.Lot(s.lots.seed.Sum(uint64(p.AS), 0, 0)), quota.Lot(s.lots.seed.Sum(uint64(p.Prefix), uint64(p.Until), 1))
	}
	portion := s.byAS[p.AS]
	if ofSeat >= portion.Chance(s.memory.Cap(), ofAS) {
		return false
	}
	portion.Add(s.memory.WeightOf(p.Prefix, p.AS))
	s.byAS[p.AS] = portion
	return true
}
