package learn

import "slices"

const (
	// The share of news is measured in the latest noveltyLists, which gossip brings in half a minute.
	noveltyLists = 32
	// At least one in holderEvery of a list's hosts is a holder, and so was drawn uniformly. The others may all be well known.
	holderEvery = 3
	// Once lists have had ampleNames for each prefix, their news is that of churn.
	ampleNames = 6
)

// coverage measures how much of the network a newcomer has yet to hear of. Lists name random
// prefixes, so the share of news in them is the share that it lacks, however slowly they come.
type coverage struct {
	// lengths and news are those of the latest lists that passed their audit, and lists counts all that have.
	lengths, news [noveltyLists]uint16
	lists         int
	// names is about how many hosts those have named.
	names int
}

func (c *coverage) note(length, news int) {
	if length == 0 {
		return
	}
	c.lengths[c.lists%noveltyLists], c.news[c.lists%noveltyLists] = uint16(length), uint16(news)
	c.lists++
	c.names += min(length, c.usualLength())
}

// usualLength is the median, since attackers could pad their lists with hosts that everyone knows.
func (c *coverage) usualLength() int {
	sorted, kept := c.lengths, min(c.lists, noveltyLists)
	slices.Sort(sorted[:kept])
	return int(sorted[kept/2])
}

// Unheard returns about the largest share of the live prefixes that the node has yet to hear of. It is zero once lists have named them all.
func (l *Learner) Unheard() float64 {
	c, news := &l.coverage, 0
	if c.lists == 0 || c.names >= ampleNames*l.memory.Len() {
		return 0
	}
	for _, n := range c.news {
		news += int(n)
	}
	return min(float64(holderEvery*news)/float64(min(c.lists, noveltyLists)*c.usualLength()), 1)
}
