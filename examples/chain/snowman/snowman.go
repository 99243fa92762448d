// Package snowman is the chain's decision rule. It has no clock, disk or network.
//
// A node prefers one branch, and keeps no other. Each poll is read from the last final block
// upwards. At each height a Majority for other blocks changes the preference, a Quorum for the
// preferred one extends its streak, and anything less ends the streak. A block is final when
// its streak reaches Streak and it has the backing that one side of a split can't give. Every
// count is out of PollSize, never out of the replies: attackers always reply, so a missing vote
// must not raise their share.
package snowman

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tessellate/peersample/examples/backing"
	"github.com/tessellate/peersample/examples/chain/block"
)

const (
	// PollSize is how many peers a poll asks.
	PollSize = 20
	// Majority is lower than Quorum, so that rivals with equal support don't stay equal for long.
	Majority = 11
	// Quorum is how many votes make a poll count toward finality.
	Quorum = 15
	// Streak is how many polls in a row must count.
	Streak = 20
	// MaxPending is the most blocks that wait to be final. A vote for them all fits one reply.
	MaxPending = 24
	// holdPolls are the minute within which every node polls again after a split.
	holdPolls = 240
)

// State is one node's stand.
type State struct {
	// height and final are those of the last final block.
	height uint64
	final  block.ID
	// pending is the preferred branch above it.
	pending []pending
	roll    backing.Roll
}

type pending struct {
	id      block.ID
	streak  int
	backing backing.Count
	// ripe is in how many polls it has had a whole streak.
	ripe int
	// tied is for how many polls in a row a rival has had as many votes.
	tied int
	// held is for how many more polls a mere Majority can't replace the block, since it may be final
	// elsewhere. After a split, nodes that do not poll yet still vote for their own side's block,
	// and with the liars they would wear down the larger side.
	held int
	// rival has won against this block, and replaces it on arrival. Until then the
	// node can't vote for it, since it might be invalid or withheld. It is zero if there is none.
	rival block.ID
}

// New returns the state that prefers a branch, whose first block is the last final one.
func New(preferred Branch) *State {
	s := &State{height: preferred.From, final: preferred.IDs[0]}
	for _, id := range preferred.IDs[1:] {
		s.pending = append(s.pending, pending{id: id})
	}
	return s
}

// Final returns the height of the last final block.
func (s *State) Final() uint64 { return s.height }

// Roll returns who has voted lately.
func (s *State) Roll() *backing.Roll { return &s.roll }

// Unbacked says whether a block has had its streak for two minutes in all, and is still not final.
func (s *State) Unbacked() bool { return len(s.pending) > 0 && s.pending[0].ripe > 2*holdPolls-Streak }

// Tip returns the last block of the preferred branch.
func (s *State) Tip() (height uint64, id block.ID) {
	return s.height + uint64(len(s.pending)), s.parentOf(len(s.pending))
}

// parentOf returns the ID under a place in pending.
func (s *State) parentOf(place int) block.ID {
	if place == 0 {
		return s.final
	}
	return s.pending[place-1].id
}

// Record takes the votes of the next poll, of which a refused one has none, and the prefixes that
// the sampler requires. It returns the blocks that the node wants: a rival that has won, or any
// that would extend its branch.
func (s *State) Record(votes []Vote, required int) []Want {
	wants := s.count(votes, required)
	s.finalise(MaxPending, required)
	return wants
}

func (s *State) count(votes []Vote, required int) (wants []Want) {
	if len(votes) > 0 {
		s.roll.Add(peers(votes), required)
		s.roll.Leave(peers(those(votes, func(vote Vote) bool { return vote.Leaving })))
	}
	height := s.height
	votes = Through(votes, height, s.final)
	for i := range s.pending {
		p := &s.pending[i]
		height++
		if rival, ok := p.losesTo(named(votes, height)); ok {
			p.rival, wants = rival, []Want{wantFrom(votes, height, rival)}
		}
		votes = Through(votes, height, p.id)
		if len(votes) >= Majority {
			p.rival = block.ID{}
			p.backing.Add(peers(votes))
		} else {
			p.backing = backing.Count{}
		}
		if len(votes) >= Quorum {
			p.streak++
		} else {
			p.streak = 0
		}
		if p.streak >= Streak {
			p.ripe++
		}
		if p.streak > 0 && p.backing.Near(&s.roll, required) {
			p.held = holdPolls
		}
	}
	if wants == nil && len(s.pending) < MaxPending {
		// A new block has one vote at first, so each is worth fetching.
		for _, id := range named(votes, height+1) {
			if !slices.ContainsFunc(wants, func(want Want) bool { return want.IDs[0] == id }) {
				wants = append(wants, wantFrom(votes, height+1, id))
			}
		}
	}
	return wants
}

// finalise makes at most so many blocks final, if they have their streak and backing.
func (s *State) finalise(most, required int) {
	for ; most > 0 && len(s.pending) > 0 && s.pending[0].streak >= Streak && s.pending[0].backing.Enough(&s.roll, required); most-- {
		s.finaliseNext()
	}
}

// losesTo takes the IDs that a poll names at the block's height, and returns the rival that has won.
//
// In a small network each poll asks much the same peers, so chance breaks no tie, and one liar
// can keep both sides from a Majority. So a rival also wins by having as many votes for a whole
// streak, which none can against a block that is final anywhere. The higher ID gives way first,
// or the two sides would only change places.
func (p *pending) losesTo(ids []block.ID) (rival block.ID, ok bool) {
	side, own := strongestSide(p.id, ids)
	rival, _ = commonest(side)
	if len(ids) >= Quorum && len(side) >= own {
		p.tied++
	} else {
		p.tied = 0
	}
	needed := Majority
	if p.held > 0 && len(ids) > 0 {
		needed, p.held = Quorum, p.held-1
	}
	patience := Streak
	if bytes.Compare(p.id[:], rival[:]) < 0 {
		patience *= 2
	}
	return rival, len(side) >= needed || p.tied >= patience
}

// strongestSide compares IDs bit by bit. Among three rivals none may ever have a Majority, but
// each bit has only two sides. So rivals that leave the preferred ID at one bit count together.
// It also counts the votes for the preferred ID.
func strongestSide(preferred block.ID, ids []block.ID) (strongest []block.ID, own int) {
	sides := map[int][]block.ID{}
	for _, id := range ids {
		if id == preferred {
			own++
			continue
		}
		bit := firstDifference(id, preferred)
		sides[bit] = append(sides[bit], id)
		if len(sides[bit]) > len(strongest) {
			strongest = sides[bit]
		}
	}
	return strongest, own
}

// firstDifference returns the first bit at which two different IDs differ.
func firstDifference(a, b block.ID) int {
	i := 0
	for a[i] == b[i] {
		i++
	}
	return 8*i + bits.LeadingZeros8(a[i]^b[i])
}

// Offer gives the node a block, and says whether that is now its Tip. It is if it extends the
// preferred branch, or is a rival that has won. So only a poll can change a preference.
func (s *State) Offer(b *block.Block) bool {
	if b.Height <= s.height || b.Height-s.height > uint64(min(len(s.pending)+1, MaxPending)) {
		return false
	}
	place := int(b.Height - s.height - 1)
	if b.Parent != s.parentOf(place) || place < len(s.pending) && s.pending[place].rival != b.ID {
		return false
	}
	s.pending = append(s.pending[:place], pending{id: b.ID})
	return true
}

// Settle makes pending blocks final without a streak, as far as a Witness has shown that the
// network has done so. An error means that the network and this node have finalised differently.
func (s *State) Settle(final Branch) error {
	if id, ok := final.At(s.height); ok && id != s.final {
		return fmt.Errorf("the network's final block %d is %s, and this node's is %s", s.height, id, s.final)
	}
	for len(s.pending) > 0 && final.Has(s.height+1, s.pending[0].id) {
		s.finaliseNext()
	}
	return nil
}

func (s *State) finaliseNext() {
	s.height, s.final, s.pending = s.height+1, s.pending[0].id, s.pending[1:]
}
