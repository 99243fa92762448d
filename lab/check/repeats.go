package check

import (
	"slices"
	"time"
)

// Repeats is one node's record on what a round may hold.
type Repeats struct {
	// Needless rounds repeated a prefix although the view held more.
	// Narrow ones had under MinPeers distinct prefixes. Self counts samples of itself.
	Needless, Narrow, Self Breach
}

// repeats judges whether a round with repeats had used up the view. A client
// cannot see the view, but only a few slots change between rounds. So the view
// held more if the rounds just before and just after both have many prefixes
// that this one lacks.
type repeats struct {
	Repeats
	last   []uint64
	lastAt time.Duration
	// suspect says that last has repeats, and lacks much of the round before.
	suspect bool
}

func (r *repeats) check(t time.Duration, prefixes []uint64) {
	adjacent := t-r.lastAt <= time.Second
	if r.suspect && adjacent && lacksMuch(r.last, prefixes) {
		r.Needless.note(r.lastAt)
	}
	count := distinct(prefixes)
	if count < min(len(prefixes), MinPeers) {
		r.Narrow.note(t)
	}
	r.suspect = count < len(prefixes) && adjacent && lacksMuch(prefixes, r.last)
	r.last, r.lastAt = append(r.last[:0], prefixes...), t
}

// lacksMuch reports whether round lacks over half of the first RoundSize of other.
func lacksMuch(round, other []uint64) bool {
	missing := 0
	for _, p := range other[:min(len(other), RoundSize)] {
		if !slices.Contains(round, p) {
			missing++
		}
	}
	return missing > RoundSize/2
}

// distinct counts different values. A small filter spares most of them the search.
func distinct(values []uint64) int {
	var filter [32]uint64
	count := 0
	for i, v := range values {
		hash := v * 0x9e3779b97f4a7c15
		word, bit := &filter[hash>>59], uint64(1)<<(hash>>53&63)
		if *word&bit == 0 || !slices.Contains(values[:i], v) {
			count++
		}
		*word |= bit
	}
	return count
}
