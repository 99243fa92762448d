package snowman

import (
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
	// A block under youngAge can't be final anywhere. It takes youngBlocks to show that a node is
	// level with the chain, since a maker's clock may be wrong.
	youngAge, youngBlocks = Streak * peersample.DefaultInterval, 10
	// absence is a time without votes in which the others may have gone on, under a lower floor.
	absence = 20 * time.Second
	// fewest is how many validators can run a chain.
	fewest = PollSize + 1
	// crowd is the least floor that new validators can meet by themselves, while the fewest are away.
	crowd = 4 * fewest
)

// Doubt is why a joiner waits, and what ends the wait.
type Doubt string

// The doubts.
const (
	ChainAway     Doubt = "a chain may exist whose validators are away; only if none does, start the validators with -launch"
	RivalFinal    Doubt = "peers call a rival of a pending block final; if this lasts, start all validators that hold the chain"
	BlockWithheld Doubt = "peers call a block final that does not come; if this lasts, check that the chain's holders serve their blocks"
)

// Joiner keeps a node from building on an old block, after a start or an absence.
//
// Where most nodes are new, those who hold the chain are too few for a Majority or a Witness, and
// the crowd could finalise other blocks in place of theirs. So a joiner heeds even one vote that
// calls a block above its tip final. It takes only the blocks that most such votes name, or that
// a Majority prefers, and makes none. Any key may make a block, and these still need their streak.
//
// It has joined once blocks reach it before they can be final. If none are made, as at a launch or
// after a restart of all, it has joined once nobody names a block above its tip, or once the
// prefixes that do are as few as liars and have sent nothing for long. A launch looks like the absence
// of all who hold the chain, so where there is room for them it takes the operator's word.
type Joiner struct {
	// Launch is the operator's word that no chain exists yet.
	Launch bool
	// empty says that the node had no final block at its start.
	empty, joined bool
	heard         [][]Vote
	tally         tally
	doubt         Doubt
	// polls counts those with votes, and last is the time of the latest.
	polls int
	last  time.Time
	// quiet counts the polls in a row that have ended at the tip.
	quiet int
	// young counts the blocks that have come before they could be final.
	young int
	// stalled counts the polls with room for a block since the tip came.
	stalled int
}

// NewJoiner returns the joiner of a node that has started in a state.
func NewJoiner(s *State) *Joiner { return &Joiner{empty: s.Final() == 0} }

// Joined says whether the node may make blocks.
func (j *Joiner) Joined() bool { return j.joined }

// Doubt returns why the node waits, if its polls have nothing more to tell it. Otherwise it is empty.
func (j *Joiner) Doubt() Doubt { return j.doubt }

// awaitsChain says whether the node must keep out of deciding the first block. It must if the network
// has room for a chain's validators beside those who have voted, until enough call a first block final.
func (j *Joiner) awaitsChain(s *State, required int) bool {
	unheard := required*5/4 - j.tally.holders - 1 // a right floor is four fifths of the network
	if j.Launch || s.Final() > 0 || required < crowd && unheard < fewest {
		return false
	}
	first, _ := commonest(named(FinalAbove(j.tally.votes, 0), 1))
	callers := calledFinal(j.tally.votes, 1, first)
	return !j.tally.proves(callers) && holders(callers) < fewest
}

// Took takes each block that becomes the tip.
func (j *Joiner) Took(b *block.Block, now time.Time) {
	j.stalled = 0
	if now.Sub(b.Made).Abs() < youngAge {
		j.young++
	}
}

// Record is State.Record, with the care of a joiner until the node has joined.
func (j *Joiner) Record(s *State, votes []Vote, required int, now time.Time) []Want {
	if now.Sub(j.last) >= absence {
		*j = Joiner{Launch: j.Launch, empty: j.empty && !j.joined, tally: tally{votes: j.tally.votes}}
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
	j.tally.add(votes, s.Final(), required)
	j.doubt = ""
	if j.awaitsChain(s, required) {
		// It takes no block either: its vote could make that final at a node that does not wait.
		s.count(nil, required)
		j.note(ChainAway)
		return nil
	}
	heard := slices.Concat(j.heard...)
	// Each prefix is asked ten times. In a larger network those who hear of a block have time to spread it.
	patience := min(max(distinct(heard)/2, Streak), longPolls)

	wants := j.tally.keepFinal(s, s.count(votes, required))
	sound, rival := j.tally.weigh(s)
	disputed := sound < len(s.pending)
	wants = j.choose(s, wants, heard)
	if height := s.height + uint64(sound) + 1; len(calledFinal(heard, height, rival)) > 0 && rival != (block.ID{}) {
		s.pending[sound].rival, wants = rival, []Want{wantFinal(heard, height, rival)}
	} else if disputed {
		j.note(RivalFinal)
	}
	if j.polls >= patience {
		s.finalise(sound, required)
	}
	if j.joined = j.judge(s, votes, patience) && !disputed; j.joined {
		j.tally = tally{}
	}
	return wants
}

// note keeps quiet about a doubt that the next polls may end.
func (j *Joiner) note(doubt Doubt) {
	if j.tally.complete() {
		j.doubt = doubt
	}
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
	few := j.tally.few(calledFinal(j.tally.votes, tip+1, next))
	wants = slices.DeleteFunc(wants, func(want Want) bool {
		return len(want.Holders) < Majority || want.IDs[0] == next || !few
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

// judge takes the votes of a poll, and says whether the tip is the newest block.
func (j *Joiner) judge(s *State, votes []Vote, patience int) bool {
	tip, id := s.Tip()
	votes = Through(votes, tip, id)
	room := len(s.pending) < MaxPending // for a vote to name another block, and for the node to take it
	if len(votes) >= Majority && len(FinalAbove(votes, tip)) == 0 && len(named(votes, tip+1)) == 0 && room {
		j.quiet++
	} else {
		j.quiet = 0
	}
	if room {
		j.stalled++
	}
	// Pending blocks count too: once the node has joined, a crowd's Majority could replace them.
	claims := FinalAbove(j.tally.votes, s.Final())
	few, above := j.tally.few(claims), FinalAbove(claims, tip)
	onTip := len(Through(above, tip, id)) > 0
	switch {
	case few && j.young >= youngBlocks && j.polls >= patience:
		return true
	case !few, j.empty && j.stalled < emptyPolls && onTip:
		if j.stalled >= longPolls && len(above) > 0 {
			j.note(BlockWithheld)
		}
		return false
	}
	return j.quiet >= patience && !onTip || j.stalled >= longPolls && j.tally.complete()
}

func distinct(votes []Vote) int {
	prefixes := map[peersample.Prefix]bool{}
	for _, vote := range votes {
		prefixes[vote.Peer.Prefix] = true
	}
	return len(prefixes)
}
