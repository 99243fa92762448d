package finality

import (
	"flag"
	"slices"
	"testing"

	"github.com/tessellate/peersample/examples/chain/block"
)

var searchRounds = flag.Int("rounds", 2, "how many rounds of seven signers to search exhaustively, up to 4")

var rivals = [2]block.ID{{1}, {2}}

// search tries every order of events on the rule itself, with two blocks. The liars have signed
// everything. Between two of its votes a signer may be shown any locks that exist, any candidates and
// any votes at all, and its timers may stand anywhere. That covers every split, pause, restart and sampler.
type search struct {
	signers, liars, rounds int
	// flaw is what a control may do to a signer at any time.
	flaw func(*pledge)

	around  []rule
	pledges []pledge
	moves   map[[2]int][]searchMove
}

// searchMove is a vote, and the number of the pledge that it leads to.
type searchMove struct {
	vote   vote
	pledge uint8
}

type searchState struct {
	// pledges are the honest signers', in order, since who has which makes no difference.
	pledges [5]uint8
	// votes counts theirs by step and block, up to what a proof needs.
	votes [4 * phases][len(rivals)]uint8
}

func (s *search) number(p pledge) uint8 {
	// An unbound signer can be shown its candidate and lock again, so forgetting them loses no case.
	if p.own.block, p.supported = none, none; !p.bound {
		p = pledge{own: p.own}
	}
	if !slices.Contains(s.pledges, p) {
		s.pledges = append(s.pledges, p)
	}
	return uint8(slices.Index(s.pledges, p))
}

// nextVotes returns each vote that a signer could make next.
func (s *search) nextVotes(from pledge, locks []vote) (moves []searchMove) {
	reached := []pledge{from}
	for i := 0; i < len(reached); i++ {
		try := func(event func(*rule)) {
			r := rule{pledge: reached[i]}
			if event(&r); !slices.Contains(reached, r.pledge) {
				reached = append(reached, r.pledge)
			}
		}
		for _, lock := range locks {
			try(func(r *rule) { r.takeLock(lock) })
		}
		if s.flaw != nil {
			try(func(r *rule) { s.flaw(&r.pledge) })
		}
		for _, id := range rivals {
			try(func(r *rule) { r.prefer(id) })
		}
		for _, r := range s.around {
			r.pledge = reached[i]
			if r.move(); r.own != reached[i].own && r.own.step.round() < s.rounds {
				if m := (searchMove{r.own, s.number(r.pledge)}); !slices.Contains(moves, m) {
					moves = append(moves, m)
				}
			}
		}
	}
	return moves
}

// surroundings has the signer as each round's leader and as none, at each time, with any vote of one
// other signer, who may lead, and any step of the rest.
func (s *search) surroundings() (all []rule) {
	steps := stepOf(s.rounds, ready)
	for height := range uint64(s.signers) {
		for _, polls := range []int{0, roundPolls - 2, roundPolls, maxRoundPolls} {
			for pair := range steps * steps {
				for _, id := range rivals {
					r := rule{height: height, signers: s.signers, polls: polls, streak: polls, waited: polls}
					for signer := range s.signers {
						r.latest[signer] = vote{pair / steps, id}
					}
					r.latest[1].step = pair % steps
					all = append(all, r)
				}
			}
		}
	}
	return all
}

func (s search) run() (states int, forks bool) {
	s.around, s.pledges, s.moves = s.surroundings(), []pledge{{}}, map[[2]int][]searchMove{}
	honest, enough := s.signers-s.liars, uint8(needed(s.signers)-s.liars)
	seen, open := map[searchState]bool{{}: true}, []searchState{{}}
	for len(open) > 0 {
		state := open[len(open)-1]
		open = open[:len(open)-1]
		var locks []vote
		var lockSet, certified int
		for at := range stepOf(s.rounds, ready) {
			for b, id := range rivals {
				if state.votes[at][b] == enough && at.phase() == commit {
					certified |= 1 << b
				} else if state.votes[at][b] == enough {
					locks, lockSet = append(locks, vote{at, id}), lockSet|1<<(2*int(at)+b)
				}
			}
		}
		if certified == 0b11 {
			return len(seen), true
		}
		for signer, p := range state.pledges[:honest] {
			key := [2]int{int(p), lockSet}
			if _, known := s.moves[key]; !known {
				s.moves[key] = s.nextVotes(s.pledges[p], locks)
			}
			for _, m := range s.moves[key] {
				next := state
				next.pledges[signer] = m.pledge
				slices.Sort(next.pledges[:honest])
				if b := slices.Index(rivals[:], m.vote.block); b >= 0 && m.vote.step.phase() != ready {
					next.votes[m.vote.step][b] = min(enough, next.votes[m.vote.step][b]+1)
				}
				if !seen[next] {
					seen[next], open = true, append(open, next)
				}
			}
		}
	}
	return len(seen), false
}

func TestNoOrderOfEventsCertifiesTwoBlocks(t *testing.T) {
	simulation(t)
	for _, s := range []search{{signers: 4, liars: 1, rounds: 4}, {signers: 7, liars: 2, rounds: *searchRounds}} {
		states, forks := s.run()
		if t.Logf("%d signers, %d lying, %d rounds: %d states", s.signers, s.liars, s.rounds, states); forks {
			t.Error("the last has two certificates")
		}
	}
}

func TestTheSearchFindsTheForkOfEachWeakerRule(t *testing.T) {
	simulation(t)
	for name, s := range map[string]search{
		"a third liar":          {signers: 7, liars: 3, rounds: 1},
		"a commit doesn't bind": {signers: 4, liars: 1, rounds: 3, flaw: func(p *pledge) { p.bound = false }},
		"a lower lock frees":    {signers: 4, liars: 1, rounds: 4, flaw: func(p *pledge) { p.lockStep = min(p.lockStep, 1) }},
		"steps may fall":        {signers: 4, liars: 1, rounds: 3, flaw: func(p *pledge) { p.own = vote{} }},
	} {
		if _, forks := s.run(); !forks {
			t.Errorf("%s: no fork", name)
		}
	}
}
