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
	// disk waits 5 minutes for a block that they call final: that delays only a launch.
	longPolls, emptyPolls = 80, 1200
	// liarShare is the most of a node's samples that attackers in a tenth of the prefixes get.
	liarShare = 0.15
)

// Joiner keeps a node that has just started from building on an old block.
//
// Where most nodes are new, those who hold the chain are too few for a Majority or a Witness, and
// the crowd could finalise other blocks in place of theirs. So a joiner heeds even one vote that
// calls a block above its tip final. It takes only the blocks that most such votes name, and makes
// none. That gives a liar no power: any key may make a block, and these still need their streak.
//
// It has joined once it finalises a block that was made after its start. If there is none, as at a
// launch or after a restart of all, it has joined once nobody names a block above its tip, or once
// those who do are as few as liars and have sent nothing for long.
type Joiner struct {
	started time.Time
	// empty says that the node had no final block at its start.
	empty, joined bool
	heard         [][]Vote
	// quiet counts the polls in a row that have ended at the tip.
	quiet int
	// stalled counts the polls in which no block was pending, since the last final one, and claims
	// their votes for a final block above it.
	stalled, claims int
}

// NewJoiner returns the joiner of a node that has started in a state, at a time.
func NewJoiner(s *State, started time.Time) *Joiner {
	return &Joiner{started: started, empty: s.Final() == 0}
}

// Joined says whether the node may make blocks.
func (j *Joiner) Joined() bool { return j.joined }

// Finalised takes each block that becomes final.
func (j *Joiner) Finalised(b *block.Block, now time.Time) {
	j.stalled, j.claims = 0, 0
	// A maker's clock may be wrong, so a date in the future shows nothing.
	if b.Made.After(j.started) && !b.Made.After(now) {
		j.joined = true
	}
}

// Record is State.Record, with the wants of a joiner until the node has joined.
func (j *Joiner) Record(s *State, votes []Vote, required int) []Want {
	wants := s.Record(votes, required)
	if j.joined || len(votes) == 0 {
		j.heard, j.quiet = nil, 0
		return wants
	}
	j.heard = append(j.heard[max(0, len(j.heard)+1-heardPolls):], votes)
	heard := slices.Concat(j.heard...)
	tip, id := s.Tip()
	j.judge(s, Through(votes, tip, id), distinct(heard))

	if len(wants) > 0 && wants[0].From <= tip || len(s.pending) == MaxPending {
		return wants // a rival that has won, or nothing
	}
	if len(j.heard) < firstPolls {
		return nil
	}
	ahead := FinalAbove(Through(heard, tip, id), tip)
	if next, count := commonest(named(ahead, tip+1)); count > 0 {
		want := wantFrom(ahead, tip+1, next)
		want.Patient = true
		// Other joiners pass the blocks on, so that few holders can serve any crowd.
		want.Holders = Through(heard, tip+1, next)
		return []Want{want}
	}
	return wants
}

// judge takes a poll's votes that pass through the tip, and how many prefixes have lately voted.
func (j *Joiner) judge(s *State, votes []Vote, prefixes int) {
	tip, _ := s.Tip()
	claims := len(FinalAbove(votes, tip))
	// With MaxPending blocks a vote has no room to name another.
	if len(votes) >= Majority && claims == 0 && len(named(votes, tip+1)) == 0 && len(s.pending) < MaxPending {
		j.quiet++
	} else {
		j.quiet = 0
	}
	if len(s.pending) == 0 {
		j.stalled, j.claims = j.stalled+1, j.claims+claims
	}
	if j.empty && j.claims > 0 && j.stalled < emptyPolls {
		return
	}
	// Each prefix is asked ten times. In a larger network those who hear of a block have time to spread it.
	j.joined = j.quiet >= min(max(prefixes/2, Streak), longPolls) ||
		j.stalled >= longPolls && float64(j.claims) <= liarShare*float64(j.stalled*PollSize)
}

func distinct(votes []Vote) int {
	prefixes := map[peersample.Prefix]bool{}
	for _, vote := range votes {
		prefixes[vote.Peer.Prefix] = true
	}
	return len(prefixes)
}
