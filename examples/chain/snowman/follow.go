package snowman

import "slices"

// follows says whether the node must leave each height to others to open, and each block to others to finalise.
//
// To a node that has never been level with the chain, the end of the chain looks just like the
// absence of those who hold more. No count and no wait tells the two apart. So such nodes add
// nothing of their own, and any number of them can only copy a chain that exists.
func (j *Joiner) follows() bool {
	return j.New && !j.Launch || j.Awaits() || j.Trust.inOther()
}

// Compare takes the votes of a poll that only those who have joined answer. If an honest one of them
// has the same tip, the node has been level with the chain, and is new no longer from its next poll on.
func (j *Joiner) Compare(s *State, joined []Vote) {
	tip, id := s.Tip()
	same := those(Through(joined, tip, id), func(vote Vote) bool {
		_, more := vote.At(tip + 1)
		return !more && len(vote.IDs) <= MaxPending // a full vote may be cut short
	})
	if s.Final() > 0 && (len(same) >= Quorum || j.polls > 0 && j.polls >= j.patience && j.tally.proves(same)) {
		j.level = true
	}
}

// vouched says whether those who pass a test can't all be liars, by the tally or by the latest poll.
func (j *Joiner) vouched(poll []Vote, test func(Vote) bool) bool {
	return len(those(poll, test)) >= Quorum || j.polls >= j.patience && j.tally.proves(those(j.tally.votes, test))
}

// follow cuts wants down to the heights that an honest node has reached. It does not ask which
// block that node has there: holders who are few need the crowd's votes to choose between rivals.
func (j *Joiner) follow(s *State, wants []Want, poll []Vote) []Want {
	// Its votes must not help some with a wrong word, or of an earlier release, to begin a second chain.
	if s.Final() == 0 && !j.vouched(poll, func(vote Vote) bool { return vote.Final > 0 }) {
		return nil
	}
	reached, _ := s.Tip()
	for j.vouched(poll, func(vote Vote) bool { _, ok := vote.At(reached + 1); return ok && vote.Has(s.height, s.final) }) {
		reached++
	}
	wants = slices.DeleteFunc(wants, func(want Want) bool { return want.From > reached })
	for i, want := range wants {
		wants[i].IDs = want.IDs[:min(len(want.IDs), int(reached-want.From)+1)]
	}
	return wants
}

// finalElsewhere returns how many of the pending blocks an honest node has finalised.
func (j *Joiner) finalElsewhere(s *State, poll []Vote) int {
	for place, p := range s.pending {
		height := s.height + uint64(place) + 1
		if !j.vouched(poll, func(vote Vote) bool { return vote.Final >= height && vote.Has(height, p.id) }) {
			return place
		}
	}
	return len(s.pending)
}
