package snowman

import (
	"slices"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Branch is a stretch of a chain: the IDs at the heights From, From+1 and so on.
// A vote is a Branch, so it can be counted before any of its blocks has arrived.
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

// through returns the votes that pass through a block.
func through(votes []Branch, height uint64, id block.ID) []Branch {
	return slices.DeleteFunc(slices.Clone(votes), func(vote Branch) bool { return !vote.Has(height, id) })
}

// named returns the ID that each vote has at a height. Votes that end sooner are left out.
func named(votes []Branch, height uint64) (ids []block.ID) {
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
