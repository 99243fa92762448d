package snowman

import (
	"slices"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
)

// Branch is a stretch of a chain: the IDs at the heights From, From+1 and so on.
type Branch struct {
	From uint64
	IDs  []block.ID
}

// At returns the branch's ID at a height, if it has one.
func (b Branch) At(height uint64) (id block.ID, ok bool) {
	if height < b.From || height-b.From >= uint64(len(b.IDs)) {
		return id, false
	}
	return b.IDs[height-b.From], true
}

// Has says whether the branch passes through a block.
func (b Branch) Has(height uint64, id block.ID) bool {
	got, ok := b.At(height)
	return ok && got == id
}

// Vote is what a peer says of its chain. It names blocks by their IDs, so it can be counted
// before any of them has arrived.
type Vote struct {
	Branch
	// Final is the height of the peer's last final block.
	Final uint64
	Peer  *peersample.Peer
	// Leaving says that the peer is about to go, so that it needs no heir to be struck off the roll.
	Leaving bool
}

// those returns the votes that pass a test.
func those(votes []Vote, test func(Vote) bool) []Vote {
	return slices.DeleteFunc(slices.Clone(votes), func(vote Vote) bool { return !test(vote) })
}

// Through returns the votes that pass through a block.
func Through(votes []Vote, height uint64, id block.ID) []Vote {
	return those(votes, func(vote Vote) bool { return vote.Has(height, id) })
}

// FinalAbove returns the votes that claim a final block above a height.
func FinalAbove(votes []Vote, height uint64) []Vote {
	return those(votes, func(vote Vote) bool { return vote.Final > height })
}

func peers(votes []Vote) []peersample.Peer {
	all := make([]peersample.Peer, 0, len(votes))
	for _, vote := range votes {
		all = append(all, *vote.Peer)
	}
	return all
}

// Want is a stretch of blocks that the node should fetch and Offer, in order.
type Want struct {
	Branch
	// Holders have named its first block.
	Holders []Vote
	// Patient says that the node can't do without it, however long it takes to come.
	Patient bool
}

// wantFrom wants a block, and then those that most of its holders name.
func wantFrom(votes []Vote, height uint64, id block.ID) Want {
	votes = Through(votes, height, id)
	want := Want{Branch: Branch{From: height}, Holders: votes, Patient: len(votes) >= Majority}
	for len(votes) > 0 {
		want.IDs = append(want.IDs, id)
		height++
		id, _ = commonest(named(votes, height))
		votes = Through(votes, height, id)
	}
	return want
}

// named returns the ID that each vote has at a height. Votes that end sooner are left out.
func named(votes []Vote, height uint64) (ids []block.ID) {
	for _, vote := range votes {
		if id, ok := vote.At(height); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// commonest returns the ID that comes most often, and how often.
func commonest(ids []block.ID) (best block.ID, count int) {
	counts := map[block.ID]int{}
	for _, id := range ids {
		counts[id]++
		if counts[id] > count {
			best, count = id, counts[id]
		}
	}
	return best, count
}
