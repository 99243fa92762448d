package snowman

import (
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
)

const (
	// A joiner keeps the votes of heardPolls, and takes no block before it has those of firstPolls.
	heardPolls, firstPolls = 20, 8
	// Liars who send nothing keep a joiner waiting for longPolls, which are 20 s. One with an empty
	// disk waits 5 minutes for a block that they call final.
	longPolls, emptyPolls = 80, 1200
	// liarShare is the most of a node's samples that attackers in a tenth of the prefixes get.
	liarShare = 0.15
	// A block under youngAge can't be final anywhere. It takes youngBlocks to show that a node is
	// level with the chain, since a maker's clock may be wrong.
	youngAge, youngBlocks = Streak * peersample.DefaultInterval, 10
	// absence is a time without votes in which the others may have gone on, under a lower floor.
	absence = 20 * time.Second
	// crowd is the least floor that new validators can meet by themselves, while enough others
	// to have made a chain are away: four times the fewest that can run one.
	crowd = 4 * (PollSize + 1)
)

// Joiner keeps a node from building on an old block, after a start or an absence.
//
// Where most nodes are new, those who hold the chain are too few for a Majority or a Witness, and
// the crowd could finalise other blocks in place of theirs. So a joiner heeds even one vote that
// calls a block above its tip final. It takes only the blocks that most such votes name, or that
// a Majority prefers, and makes none. Any key may make a block, and these still need their streak.
//
// It has joined once blocks reach it before they can be final. If none are made, as at a launch or
// after a restart of all, it has joined once nobody names a block above its tip, or once those
// who do are as few as liars and have sent nothing for long. To a crowd, a launch looks like the
// absence of all who hold the chain, so there it takes the operator's word.
type Joiner struct {
	// Launch is the operator's word that no chain exists yet.
	Launch bool
	// empty says that the node had no final block at its start.
	empty, joined bool
	heard         [][]Vote
	dispute       dispute
	// polls counts those with votes, and last is the time of the latest.
	polls int
	last  time.Time
	// quiet counts the polls in a row that have ended at the tip.
	quiet int
	// young counts the blocks that have come before they could be final.
	young int
	// stalled counts the polls with room for a block since the tip came, and claims their votes
	// for a final block above it.
	stalled, claims int
}

// NewJoiner returns the joiner of a node that has started in a state.
func NewJoiner(s *State) *Joiner { return &Joiner{empty: s.Final() == 0} }

// Joined says whether the node may make blocks.
func (j *Joiner) Joined() bool { return j.joined }

// AwaitsChain says whether the node has no block, and may not make the first.
func (j *Joiner) AwaitsChain(s *State, required int) bool {
	tip, _ := s.Tip()
	return !j.joined && !j.Launch && tip == 0 && required >= crowd
}

// Took takes each block that becomes the tip.
func (j *Joiner) Took(b *block.Block, now time.Time) {
	j.stalled, j.claims = 0, 0
	if now.Sub(b.Made).Abs() < youngAge {
		j.young++
	}
}

// Record is State.Record, with the care of a joiner until the node has joined.
func (j *Joiner) Record(s *State, votes []Vote, required int, now time.Time) []Want {
	if now.Sub(j.last) >= absence {
		*j = Joiner{Launch: j.Launch, empty: j.empty && !j.joined}
	}
	if len(votes) > 0 {
		j.last = now.Round(0) // the wall clock, which also counts a machine's sleep
	}
	if j.joined || len(votes) == 0 {
		j.heard, j.quiet = nil, 0
		return s.Record(votes, required)
	}
	j.polls++
	j.heard = append(j.heard[max(0, len(j.heard)+1-heardPolls):], votes)
	heard := slices.Concat(j.heard...)
	// Each prefix is asked ten times. In a larger network those who hear of a block have time to spread it.
	patience := min(max(distinct(heard)/2, Streak), longPolls)

	wants := s.count(votes, required)
	wants = keepFinal(s, wants, heard, len(j.heard))
	sound, overruling := j.dispute.weigh(s, votes, heard)
	j.joined = j.judge(s, votes, heard, patience) && sound >= len(s.pending) && !j.AwaitsChain(s, required)
	if j.polls >= patience {
		s.finalise(sound, required)
	}
	if overruling != nil {
		return overruling
	}
	return j.choose(s, wants, heard)
}

// choose returns what a joiner wants in place of what any node would.
func (j *Joiner) choose(s *State, wants []Want, heard []Vote) []Want {
	tip, id := s.Tip()
	if len(wants) > 0 && wants[0].From <= tip || len(s.pending) == MaxPending {
		return wants // a rival that has won, or nothing
	}
	if len(j.heard) < firstPolls {
		return nil
	}
	heard = Through(heard, tip, id)
	next, count := commonest(named(FinalAbove(heard, tip), tip+1))
	if count == 0 {
		return wants
	}
	// A liar who names a block and never sends it must not keep the node from voting on a live chain.
	wants = slices.DeleteFunc(wants, func(want Want) bool {
		return len(want.Holders) < Majority || want.IDs[0] == next || share(count, len(j.heard)) > liarShare
	})
	for i := range wants {
		wants[i].IDs = wants[i].IDs[:1] // the rest may have fewer votes
	}
	return append(wants, wantFinal(heard, tip+1, next))
}

// wantFinal wants a block that some votes call final, and those that they name after it.
func wantFinal(votes []Vote, height uint64, id block.ID) Want {
	want := wantFrom(calledFinal(votes, height, id), height, id)
	// Other joiners pass the blocks on, so that few holders can serve any crowd.
	want.Patient, want.Holders = true, Through(votes, height, id)
	return want
}

// judge takes the votes of a poll and those that were lately heard, and says whether the tip is the newest block.
func (j *Joiner) judge(s *State, votes, heard []Vote, patience int) bool {
	tip, id := s.Tip()
	votes = Through(votes, tip, id)
	claims := len(FinalAbove(votes, tip))
	room := len(s.pending) < MaxPending // for a vote to name another block, and for the node to take it
	if len(votes) >= Majority && claims == 0 && len(named(votes, tip+1)) == 0 && room {
		j.quiet++
	} else {
		j.quiet = 0
	}
	if room {
		j.stalled, j.claims = j.stalled+1, j.claims+claims
	}
	if j.young >= youngBlocks && j.polls >= patience && share(len(FinalAbove(heard, tip)), len(j.heard)) <= liarShare {
		return true
	}
	if j.empty && j.claims > 0 && j.stalled < emptyPolls {
		return false
	}
	return j.quiet >= patience || j.stalled >= longPolls && asFewAsLiars(j.claims, j.stalled)
}

// share returns what part so many votes are of so many polls.
func share(votes, polls int) float64 { return float64(votes) / float64(polls*PollSize) }

// asFewAsLiars says whether a share is under liarShare by three standard deviations. Each joiner of
// a crowd asks at each poll, so without a margin chance would soon let some of them go on.
func asFewAsLiars(votes, polls int) bool {
	return share(votes, polls)+3*math.Sqrt(liarShare*(1-liarShare)/float64(polls*PollSize)) <= liarShare
}

func distinct(votes []Vote) int {
	prefixes := map[peersample.Prefix]bool{}
	for _, vote := range votes {
		prefixes[vote.Peer.Prefix] = true
	}
	return len(prefixes)
}
