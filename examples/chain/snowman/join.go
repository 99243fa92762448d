package snowman

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
)

const (
	// A joiner keeps the votes of heardPolls, and takes no block before it has those of firstPolls.
	heardPolls, firstPolls = 20, 8
	// Liars who send nothing keep a joiner waiting for longPolls, which are 20 s. One that is to
	// launch a chain waits 5 minutes for a block that they call final.
	longPolls, emptyPolls = 80, 1200
	// A block under youngAge can't be final anywhere. It takes youngBlocks to show that a node is
	// level with the chain, since a maker's clock may be wrong.
	youngAge, youngBlocks = Streak * peersample.DefaultInterval, 10
	// absence is a time without votes in which the others may have gone on, under a lower floor.
	absence = 20 * time.Second
)

// Doubt is why a node waits, and what ends the wait.
type Doubt string

// The doubts.
const (
	ChainAway     Doubt = "a chain may exist whose holders are away; start them, and the seeds' validators; only if nobody holds more than those who vote, give the validators -launch"
	Unproven      Doubt = "too few peers hold the next block to prove it; start all that hold the chain, or give this validator -trust with the key of one"
	RivalFinal    Doubt = "peers call a rival of a pending block final; start all that hold the chain, or give every validator -trust with the key of one"
	BlockWithheld Doubt = "peers call a block final that does not come; check that the chain's holders serve their blocks, or give every validator -trust with the key of one"
	HostsAway     Doubt = "too many validators that share prefixes with the others have left or fallen silent; start them; only if they are gone for good, and not cut off, restart the validators once with -forget"
	OnlyStrangers Doubt = "no validator that has heard the whole network calls the next block final; start those that ran before this one; only if they are gone for good, and not cut off, give the validators -launch"
	TrustedAway   Doubt = "the validator that -trust names has not voted; start it, or name another"
)

// Joiner keeps a node from building on an old block, after a start or an absence.
//
// Where most nodes are new, those who hold the chain are too few for a Majority or a Witness, and
// the crowd could finalise other blocks in place of theirs. So a joiner heeds even one vote that
// calls a block above its tip final. It takes only the blocks that most such votes name, or that
// a Majority prefers, and makes none. Any key may make a block, and these still need their streak.
//
// It has joined once blocks reach it before they can be final. After a restart of all none are made.
// So a node that has been level before has also joined once nobody names a block above its tip, or
// once those who do have sent nothing for long and can't be a part of the network that went on alone.
// A new node only follows, unless it has the operator's word, launches, or is level by Compare.
type Joiner struct {
	// New says that the node has neither joined a chain nor begun one.
	New bool
	// Stranger says that the node's roll may have only one side of a split. A new node is one.
	Stranger bool
	// Outdated says that its roll is from before a long absence. It is a stranger if the chain has gone on since.
	Outdated bool
	// Launch is the operator's word that nobody holds more of the chain than those who vote.
	Launch bool
	Trust  Trust
	// Network is for the caller to keep up to date.
	Network Network

	joined bool
	// joinedAt is the height of the tip when it joined.
	joinedAt uint64
	// awaited are the prefixes that voted before its start or absence, and not since.
	awaited map[peersample.Prefix]bool
	// level says that Compare has found the node level with those who have joined.
	level bool
	heard [][]Vote
	tally tally
	doubt Doubt
	// polls counts those with votes. The latest was at last, and under a floor of required.
	polls    int
	last     time.Time
	required int
	// patience is how many polls it takes to hear of all that is there.
	patience int
	// seedsHeard are the seeds that have voted.
	seedsHeard []netip.Addr
	// quiet counts the polls in a row that have ended at the tip.
	quiet int
	// young counts the blocks that have come before they could be final.
	young int
	// stalled counts the polls with room for a block since the tip came.
	stalled int
}

// Joined says whether the node may make blocks.
func (j *Joiner) Joined() bool { return j.joined }

// Doubt returns why the node waits, if its polls have nothing more to tell it. Otherwise it is empty.
func (j *Joiner) Doubt() Doubt { return j.doubt }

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
		*j = Joiner{
			New: j.New, Stranger: j.Stranger, Outdated: j.Outdated, Launch: j.Launch, Trust: j.Trust, Network: j.Network,
			awaited: j.awaited, tally: tally{votes: j.tally.votes}, last: j.last, required: j.required,
		}
	}
	if len(votes) > 0 {
		j.comeBack(s, required, now)
		j.required = required
		j.last = now.Round(0) // the wall clock, which also counts a machine's sleep
	}
	j.Stranger = (j.Stranger || j.New) && !j.Launch
	if j.joined || len(votes) == 0 {
		j.heard, j.quiet = nil, 0
		if j.joined && j.Stranger {
			return j.recordAsStranger(s, votes, required)
		}
		if j.joined && s.Unbacked() {
			j.doubt = HostsAway
		} else if j.joined {
			j.doubt = ""
		}
		return s.Record(votes, required)
	}
	j.polls++
	j.strikeAwaited(votes, required)
	j.heard = append(j.heard[max(0, len(j.heard)+1-heardPolls):], votes)
	j.tally.trust = j.Trust
	j.tally.add(votes, s.Final(), required, j.Network.Live)
	j.doubt = ""
	heard := slices.Concat(j.heard...)
	// Each prefix is asked ten times. In a larger network those who hear of a block have time to spread it.
	j.patience = min(max(distinct(heard)/2, Streak), longPolls)
	if j.New && j.launches(s, votes, required) {
		j.New, j.Stranger = false, false
	}
	j.New = j.New && !j.level
	j.estrange(s)

	wants := j.tally.keepFinal(s, s.count(votes, required))
	sound, rival := j.tally.weigh(s)
	disputed := sound < len(s.pending)
	wants = j.choose(s, wants, heard)
	if height := s.height + uint64(sound) + 1; len(calledFinal(heard, height, rival)) > 0 && rival != (block.ID{}) {
		s.pending[sound].rival, wants = rival, []Want{wantFinal(heard, height, rival)}
	} else if disputed {
		j.note(RivalFinal)
	}
	if j.follows() {
		wants = j.follow(s, wants, votes)
	}
	if j.follows() || j.Stranger {
		sound = min(sound, j.finalElsewhere(s, votes))
	}
	if j.polls >= j.patience {
		s.finalise(sound, required)
	}
	if j.joined = j.judge(s, votes) && !disputed; j.joined {
		j.Stranger = j.Stranger || j.Awaits() // any crowd can make fresh blocks, so they do not show that the awaited are gone
		j.New, j.Outdated, j.awaited, j.doubt = false, false, nil, ""
		if j.joinedAt, _ = s.Tip(); !j.Stranger {
			j.tally = tally{}
		}
	} else if s.Unbacked() {
		j.note(HostsAway)
	}
	return wants
}

// note keeps the first doubt of a poll, unless the next polls may end it.
func (j *Joiner) note(doubt Doubt) {
	if j.doubt == "" && j.tally.complete() {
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
func (j *Joiner) judge(s *State, votes []Vote) bool {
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
	few := j.tally.few(claims)
	// Nothing can be learned from a peer whose final blocks are others than this node's.
	ahead := those(FinalAbove(claims, tip), func(vote Vote) bool {
		theirs, ok := vote.At(s.height)
		return !ok || theirs == s.final
	})
	switch {
	case few && j.young >= youngBlocks && j.polls >= j.patience:
		return true
	case j.Trust.inOther() && !j.Trust.among(j.tally.votes):
		j.note(TrustedAway)
	case j.New && !j.Launch, j.Awaits():
		j.noteFollower(s)
	case !few, !j.tally.lies(ahead), j.New && j.stalled < emptyPolls && len(ahead) > 0:
		if j.stalled >= longPolls && len(ahead) > 0 {
			j.note(BlockWithheld)
		}
	default:
		return j.quiet >= j.patience && len(ahead) == 0 || j.stalled >= longPolls && j.tally.complete()
	}
	return false
}

// noteFollower says why a new node's final height stands still.
func (j *Joiner) noteFollower(s *State) {
	tip, _ := s.Tip()
	switch claims := FinalAbove(j.tally.votes, s.Final()); {
	case len(claims) == 0:
		j.note(ChainAway)
	case !j.tally.proves(claims):
		j.note(Unproven)
	case tip == s.Final():
		j.note(BlockWithheld)
	}
}

func distinct(votes []Vote) int {
	prefixes := map[peersample.Prefix]bool{}
	for _, vote := range votes {
		prefixes[vote.Peer.Prefix] = true
	}
	return len(prefixes)
}
