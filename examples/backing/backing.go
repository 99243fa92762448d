// Package backing tells a consensus client when enough of the network stands behind a choice
// for it to be final. The example programs share it.
//
// A streak of good polls does not show that. In a split a node's view fills with its own side,
// and the node serves on until it has noticed, so each side can have its streak. So a choice
// also needs one of two counts, which half of a network does not reach however long it takes:
//
//   - Votes from nine tenths of the prefixes that the node requires. With the right floor that is
//     72% of the network, and two such groups have more prefixes in common than liars hold.
//     A network of a few hundred prefixes gets there within a streak.
//   - Votes from 300 draws, all made while the choice led and the node served. A node refuses once
//     its draws are 48 answers behind its floor. A side with 55% of the prefixes is 136 behind
//     after 300, and one with 65% is 69 behind. This takes about 20 s at 20 draws a second.
//
// Both count a prefix only by the share of its hosts that vote, as a [Roll] knows them. For the second,
// that share must be four fifths on average.
package backing

import (
	"net/netip"
	"time"

	"github.com/tessellate/peersample"
)

const (
	// Share of the required prefixes is enough.
	Share = 0.9
	// Draws are enough too.
	Draws = 300
)

// bar is what a choice needs: a share of the required prefixes, or draws and a mean share of their hosts.
type bar struct {
	share, turnout float64
	draws          int
}

var final, near = bar{share: Share, turnout: 0.8, draws: Draws}, bar{share: 0.8, turnout: 0.7, draws: 225}

func (b bar) metBy(prefixes int, absent float64, drawn bool, required int) bool {
	present := float64(prefixes) - absent
	return drawn && present >= b.turnout*float64(prefixes) || required > 0 && present >= b.share*float64(required)
}

// Count is the backing of one choice. Start again from the zero value after each poll that
// is refused, or in which the choice has no majority.
type Count struct {
	// age is the least time for which the choice has led.
	age   time.Duration
	draws int
	// counted has each prefix that has voted for the choice, with the age at which a draw of it
	// last counted. It has at most a view's prefixes and Draws more.
	counted map[peersample.Prefix]time.Duration
	backers voters
}

// Add takes the peers that have voted for the choice in the next poll. Polls must be at least
// peersample.DefaultInterval apart.
func (c *Count) Add(backers []peersample.Peer) {
	if c.counted == nil {
		c.counted = map[peersample.Prefix]time.Duration{}
	}
	c.backers.add(backers)
	for _, peer := range backers {
		if c.draws == Draws {
			return
		}
		prefix := Holder(peer.Prefix)
		last := c.counted[prefix]
		if c.age-peer.Age > last { // a draw is dealt many times, and counts once
			last = c.age
			c.draws++
		}
		c.counted[prefix] = last
	}
	c.age += peersample.DefaultInterval
}

// Holder returns the same value for all ranges of one AS, since the floor may count several as one.
func Holder(prefix peersample.Prefix) peersample.Prefix {
	if prefix.AS != 0 {
		prefix.Range = netip.Prefix{}
	}
	return prefix
}

// Enough says whether the choice may be final. Pass the RequiredPrefixes of the node's status,
// or zero if that is not known.
func (c *Count) Enough(roll *Roll, required int) bool { return c.reaches(final, roll, required) }

// Near says whether a node with the same peers may have had Enough. A client whose preference
// follows a bare majority must hold on to the choice from here on. Both sides of a split don't get this far.
func (c *Count) Near(roll *Roll, required int) bool { return c.reaches(near, roll, required) }

func (c *Count) reaches(b bar, roll *Roll, required int) bool {
	drawn := c.draws >= b.draws
	if !b.metBy(len(c.counted), 0, drawn, required) {
		return false
	}
	prefixes, absent := roll.weigh(func(h Host) bool { return c.backers[h.IP] }, c.counted)
	return b.metBy(max(prefixes, len(c.counted)), absent, drawn, required)
}
