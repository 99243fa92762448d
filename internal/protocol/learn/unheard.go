package learn

import "slices"

const (
	// The share of news is measured in the latest noveltyLists, which gossip brings in half a minute.
	noveltyLists = 32
	// At least one in holderEvery of a list's hosts is a holder, and so was drawn uniformly. The others may all be well known.
	holderEvery = 3
	// A few short lists may have no news by chance, so grantedNews are added.
	grantedNews = 3
	// Once lists have had ampleNames for each prefix, their news is that of churn.
	ampleNames = 6
)

// coverage measures how much of the network a newcomer has yet to hear of. Gossip names random
// prefixes, so the share of news in its lists is the share that the node lacks, however slowly they come.
type coverage struct {
	// lengths and news are those of the latest such lists that passed their audit, and lists counts all that have.
	lengths, news [noveltyLists]uint16
	lists         int
	// names is about how many hosts the lists of every kind have named.
	names int
}

func (c *coverage) note(got list, news int) {
	// A sector that the node has read has no news, however much it lacks of the others.
	if got.forCrawl || got.length == 0 {
		c.names += got.length
		return
	}
	c.lengths[c.lists%noveltyLists], c.news[c.lists%noveltyLists] = uint16(got.length), uint16(news)
	c.lists++
	c.names += min(got.length, c.usualLength())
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
	// A node that lacks prefixes asks for no gossip, and crawls for all that it can find.
	if !l.need.Met || c.names >= ampleNames*l.memory.Len() {
		return 0
	}
	for _, n := range c.news {
		news += int(n)
	}
	names := min(c.lists, noveltyLists) * c.usualLength()
	return min(float64(holderEvery*news+grantedNews)/float64(max(names, 1)), 1)
}
