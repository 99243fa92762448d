package snowman

import (
	"slices"

	"github.com/tessellate/peersample/examples/chain/block"
)

// calledFinal returns the votes that call a block final.
func calledFinal(votes []Vote, height uint64, id block.ID) []Vote {
	return Through(FinalAbove(votes, height-1), height, id)
}

// weigh returns how many of a joiner's pending blocks may become final, and the rival to which the
// next must give way, or zero.
//
// A crowd that comes back may hold a block that the rest never saw, and have the votes to finalise
// it. But after a restart of all its block may be final somewhere, and the rival a lie. So a block
// is final if more prefixes say so than liars hold. Short of that, one vote that calls a rival final
// holds the block back, until a complete tally has shown such votes to be lies.
func (t *tally) weigh(s *State) (sound int, rival block.ID) {
	claims := Through(FinalAbove(t.votes, s.height), s.height, s.final)
	for place, p := range s.pending {
		height := s.height + uint64(place) + 1
		own := Through(claims, height, p.id)
		against := those(claims, func(vote Vote) bool {
			id, ok := vote.At(height)
			return ok && id != p.id
		})
		switch {
		case len(against) == 0, t.proves(own) && !t.proves(against), t.complete() && t.lies(against):
			claims = FinalAbove(own, height)
			continue
		case t.complete() && !t.proves(own):
			if id, _ := commonest(named(against, height)); t.proves(Through(against, height, id)) {
				return place, id
			}
		}
		return place, rival
	}
	return MaxPending, rival
}

// keepFinal keeps a crowd's Majority from replacing a block that is proven to be final.
func (t *tally) keepFinal(s *State, wants []Want) []Want {
	for place := range s.pending {
		p, height := &s.pending[place], s.height+uint64(place)+1
		if p.rival != (block.ID{}) && t.proves(calledFinal(t.votes, height, p.id)) {
			p.rival = block.ID{}
			wants = slices.DeleteFunc(wants, func(want Want) bool { return want.From == height })
		}
	}
	return wants
}
