package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// In its first newsTime a newcomer tells of itself to minNews peers, to one
	// more for each newsPrefixes that it knows, and to newsRate more each second.
	// They tell the rest.
	newsTime     = time.Minute
	newsRate     = 2
	minNews      = 24
	newsPrefixes = 20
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

// presence is how a node gets itself sampled: which address is its own, whether
// strangers can reach it there, and when to ask for attention.
type presence struct {
	// address is where most slot holders see the node, and bound the last
	// local address that a peer confirmed.
	address, bound prefix.Host
	// natted is set when address is not a local one, and portRewritten when there is none.
	natted, portRewritten bool
	reachability

	// The node is not offered as a sample until offerAt.
	offerAt Instant
	// renewed is when it last became a newcomer, and told how many peers know that.
	renewed Instant
	told    int
	// seatings holds the times of the last two, the latest first.
	seatings   [2]Instant
	lastSeater prefix.Host
	lastSeated Instant
	// din is the recent share of gossip replies that name a subnet of the node's
	// own prefix which is not among the last few neighbours named.
	din        float64
	neighbours [16]uint64
}

// sighting is what a peer's reply said about the node.
type sighting struct {
	cookie  uint64
	address prefix.Host
	// ours says that the address is the node's own, and direct that it is
	// bound or configured rather than learned.
	ours, direct bool
}

func (c *Core) initPresence() {
	c.offerAt = c.now
	c.initReachability()
	c.renew()
}

// renew makes the node announce itself as a newcomer would.
func (c *Core) renew() {
	c.renewed, c.told, c.seatings = c.now, 0, [2]Instant{c.now + firstBeg - begAfter, c.now}
}

// SetServing sets whether the node may be returned as a sample. "Not serving"
// ends at until, or never if that is zero.
func (c *Core) SetServing(serving bool, until Instant) {
	switch {
	case serving:
		c.offerAt = min(c.offerAt, c.now)
	case until == 0:
		c.offerAt, c.told = never, 0
	default:
		c.offerAt, c.told = until, 0
	}
}

func (c *Core) offerFlag() wire.Flags {
	if c.now < c.offerAt {
		return wire.NotServing
	}
	return 0
}

// owns reports whether h is the node's own address, given a packet's local address.
func (c *Core) owns(h, local prefix.Host) bool {
	return !h.IsZero() && (h == local || h == c.cfg.Advertise || h == c.address && c.cfg.Advertise.IsZero())
}

func (c *Core) isSelf(h prefix.Host) bool {
	return h == c.address || h == c.bound || h == c.cfg.Advertise
}

func (c *Core) sighting(local prefix.Host, reply *wire.Packet) sighting {
	if reply.Host == local {
		c.bound = local
	}
	ours := c.owns(reply.Host, local)
	return sighting{reply.Cookie, reply.Host, ours, ours && (reply.Host == local || reply.Host == c.cfg.Advertise)}
}

// mayAnnounce reports whether a peer that sees the node so should remember it.
func (c *Core) mayAnnounce(seen sighting) bool {
	return seen.ours && c.offerFlag() == 0 && (c.strangerCalled || c.presumedReachable(seen.direct))
}

// greet tells a peer that has just replied whatever the node needs it to know.
// Only peers that it picked at random hear its pleas.
func (c *Core) greet(peer prefix.Host, seen sighting, random bool) {
	var flags wire.Flags
	if c.mayAnnounce(seen) {
		if c.isNews() {
			c.told++
			flags |= wire.Announce
		}
		if random && c.drownedOut() {
			flags |= wire.Announce
		}
		if random && c.hungry() {
			flags |= wire.Beg
		}
	}
	if c.wantsCheck() {
		flags |= wire.Check
	}
	if flags != 0 {
		c.call(peer, &wire.Packet{Kind: wire.Push, Flags: flags, Cookie: seen.cookie})
	}
}

// isNews reports whether the node is to tell one more peer that it has come.
// Its first contacts may all be hostile, so a few more are told every second.
func (c *Core) isNews() bool {
	age := c.now - max(c.renewed, c.offerAt)
	return age < newsTime && c.told < minNews+c.pool.Len()/newsPrefixes+int(age/time.Second)*newsRate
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

func (c *Core) noteSeating(by prefix.Host) {
	// A retried challenge is the same seating.
	if by != c.lastSeater {
		c.seatings[1] = c.seatings[0]
	}
	c.seatings[0], c.lastSeated, c.lastSeater = c.now, c.now, by
}
