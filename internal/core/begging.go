package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// A node begs when it has not been seated for begAfter. A seating can fail
	// after its challenge, so it also begs when the one before is begAfterTwo old.
	begAfter    = 45 * time.Second
	begAfterTwo = 85 * time.Second
	// After begLimit of begging in vain it begs of one peer in begOdds.
	begLimit = 10 * time.Minute
	begOdds  = 20
	// After urgentAfter of begging it begs of urgentRamp more peers with each
	// second, up to maxUrgent more a second, for urgentTime.
	urgentAfter = 15 * time.Second
	urgentTime  = 90 * time.Second
	urgentRamp  = 4
	maxUrgent   = 100
	// firstBeg is how long a newcomer waits for its first seating.
	firstBeg = 20 * time.Second
	// din is averaged over about dinReplies. Attackers write a tenth of the
	// replies, so they can't bring every node's to quietDin.
	dinReplies = 32
	quietDin   = 0.12
)

// beggar notices that the node is sampled too seldom, as happens in a crowded
// prefix, and decides how loudly to ask for attention.
type beggar struct {
	// seatings holds the times of the last two, the latest first.
	seatings   [2]Instant
	lastSeater prefix.Host
	lastSeated Instant
	// din is the recent share of gossip replies that name a subnet of the node's
	// own prefix which is not among the last few neighbours named.
	din        float64
	neighbours [16]uint64
}

func (c *Core) noteSeating(by prefix.Host) {
	// A retried challenge is the same seating.
	if by != c.lastSeater {
		c.seatings[1] = c.seatings[0]
	}
	c.seatings[0], c.lastSeated, c.lastSeater = c.now, c.now, by
}

// hunger returns how long ago the node should have started to beg.
func (c *Core) hunger() time.Duration {
	return min(c.now-c.offerAt, max(c.now-c.seatings[0]-begAfter, c.now-c.seatings[1]-begAfterTwo))
}

func (c *Core) hungry() bool {
	hunger := c.hunger()
	return hunger > 0 && (hunger < begLimit || c.random.IntN(begOdds) == 0)
}

// begWidely pings more peers to beg of, when the node's own draws have not
// been enough. In a crowd, those who have waited longest thus ask loudest.
func (c *Core) begWidely() {
	urgent := c.hunger() - urgentAfter
	if urgent <= 0 || urgent > urgentTime || !c.strangerCalled || c.pool.Len() < smallMemory {
		return
	}
	for host := range c.randomHosts(min(int(urgent/time.Second)*urgentRamp, maxUrgent)) {
		c.ask(host, job{purpose: forBegging}, 0, 0)
	}
}

// noteNeighbours listens for the node's own prefix in the reply in c.tips.
func (c *Core) noteNeighbours() {
	self := cmp.Or(c.cfg.Advertise, c.address, c.bound)
	key, heard := c.cfg.Rules.Of(self), 0.0
	if i := slices.IndexFunc(c.tips, func(t tip) bool { return t.key == key }); i >= 0 {
		if subnet := c.tips[i].host.Subnet(); !slices.Contains(c.neighbours[:], subnet) {
			copy(c.neighbours[1:], c.neighbours[:])
			c.neighbours[0], heard = subnet, 1
		}
	}
	c.din += (heard - c.din) / dinReplies
}

// drownedOut reports whether to announce to one more peer, to be heard over the
// neighbours. Fakes in the node's prefix can stop it begging by pretending to
// seat it, but they can't be heard more than it without its hearing them too.
func (c *Core) drownedOut() bool {
	return c.din > quietDin && c.random.Float64() < 8*(c.din-quietDin)
}
