// Package snowman is the chain's decision rule. It has no clock, disk or network.
//
// A node prefers one branch, and keeps no other. Each poll is read from the last final block
// upwards. At each height a Majority for other blocks changes the preference, a Quorum for the
// preferred one extends its streak, and anything less ends the streak. A block is final when
// its streak reaches Streak. Every count is out of PollSize, never out of the replies:
// attackers always reply, so a missing vote must not raise their share.
package snowman

import (
	"fmt"
	"math/bits"
	"slices"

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
)

// State is one node's stand.
type State struct {
	// height and final are those of the last final block.
	height uint64
	final  block.ID
	// pending is the preferred branch above it.
	pending []pending
}

type pending struct {
	id     block.ID
	streak int
	// rival has won a Majority against this block, and replaces it on arrival. Until then the
	// node can't vote for it, since it might be invalid or withheld. It is zero if there is none.
	rival block.ID
}

// Want is a block that the node should fetch and Offer.
type Want struct {
	Height uint64
	ID     block.ID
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

// Record takes the votes of the next poll, of which a refused one has none. It returns the
// blocks that the node wants: a rival that has won, or any that would extend its branch.
func (s *State) Record(votes []Branch) (wants []Want) {
	height := s.height
	votes = through(votes, height, s.final)
	for i := range s.pending {
		p := &s.pending[i]
		height++
		if rival, ok := winningRival(p.id, named(votes, height)); ok {
			p.rival, wants = rival, []Want{{height, rival}}
		}
		votes = through(votes, height, p.id)
		if len(votes) >= Majority {
			p.rival = block.ID{}
		}
		if len(votes) >= Quorum {
			p.streak++
		} else {
			p.streak = 0
		}
	}
	if wants == nil && len(s.pending) < MaxPending {
		// A new block has one vote at first, so each is worth fetching.
		for _, id := range named(votes, height+1) {
			if want := (Want{height + 1, id}); !slices.Contains(wants, want) {
				wants = append(wants, want)
			}
		}
	}
	for len(s.pending) > 0 && s.pending[0].streak >= Streak {
		s.finaliseNext()
	}
	return wants
}

// winningRival compares IDs bit by bit. Among three rivals none may ever have a Majority, but
// each bit has only two sides. So rivals that leave the preferred ID at one bit count together.
func winningRival(preferred block.ID, ids []block.ID) (rival block.ID, ok bool) {
	sides := map[int][]block.ID{}
	for _, id := range ids {
		if id != preferred {
			bit := firstDifference(id, preferred)
			sides[bit] = append(sides[bit], id)
		}
	}
	for _, side := range sides {
		if len(side) >= Majority {
			rival, _ = commonest(side)
			return rival, true
		}
	}
	return rival, false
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

// Settle makes the next block final without a streak, because a Witness has shown that the
// network has done so. An error means that the network and this node have finalised differently.
func (s *State) Settle(b *block.Block) error {
	if b.Height != s.height+1 || b.Parent != s.final {
		return fmt.Errorf("the network's final block %d does not follow this node's block %d, %s", b.Height, s.height, s.final)
	}
	if len(s.pending) == 0 || s.pending[0].id != b.ID {
		s.pending = []pending{{id: b.ID}}
	}
	s.finaliseNext()
	return nil
}

func (s *State) finaliseNext() {
	s.height, s.final, s.pending = s.height+1, s.pending[0].id, s.pending[1:]
}
