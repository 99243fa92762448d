package snowman

import (
	"slices"

	"github.com/tessellate/peersample/examples/chain/block"
)

// honestShare is over liarShare by more than chance gives liars in longPolls.
const honestShare = 0.18

// dispute is about a joiner's pending block whose rival more votes call final.
//
// A crowd that comes back may hold a block that the rest never saw, and have the votes to finalise
// it. But after a restart of all its block may be final somewhere, and the rival a lie. So the joiner
// neither finalises the block nor gives it up, until it has counted who calls the rival final.
type dispute struct {
	// polls is for how long it has lasted, and claims counts their votes for the rival.
	polls, claims int
}

// calledFinal returns the votes that call a block final.
func calledFinal(votes []Vote, height uint64, id block.ID) []Vote {
	return Through(FinalAbove(votes, height-1), height, id)
}

// weigh takes the votes of a poll, and those that were lately heard. It returns how many pending
// blocks may become final, and a want if the next must give way.
func (d *dispute) weigh(s *State, votes, heard []Vote) (sound int, wants []Want) {
	claims := Through(FinalAbove(heard, s.height), s.height, s.final)
	for place := range s.pending {
		p, height := &s.pending[place], s.height+uint64(place)+1
		rival, count := commonest(named(claims, height))
		own := Through(claims, height, p.id)
		if count <= len(own) {
			claims = FinalAbove(own, height)
			continue
		}
		d.polls, d.claims = d.polls+1, d.claims+len(calledFinal(votes, height, rival))
		switch {
		case d.polls < longPolls:
		case asFewAsLiars(d.claims, d.polls):
			return MaxPending, nil
		case share(d.claims, d.polls) > honestShare:
			p.rival, wants = rival, []Want{wantFinal(heard, height, rival)}
		}
		return place, wants
	}
	*d = dispute{}
	return MaxPending, nil
}

// keepFinal keeps a crowd's Majority from replacing a block that more votes call final than liars have.
func keepFinal(s *State, wants []Want, heard []Vote, polls int) []Want {
	for place := range s.pending {
		p, height := &s.pending[place], s.height+uint64(place)+1
		if p.rival != (block.ID{}) && share(len(calledFinal(heard, height, p.id)), polls) > liarShare {
			p.rival = block.ID{}
			wants = slices.DeleteFunc(wants, func(want Want) bool { return want.From == height })
		}
	}
	return wants
}
