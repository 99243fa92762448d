package core

import (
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
)

// presence is how a node gets itself sampled: which address is its own, whether
// strangers can reach it there, and when to ask for attention.
type presence struct {
	locator
	reachability
	beggar

	// The node is not offered as a sample until offerAt.
	offerAt Instant
	// renewed is when it last became a newcomer, and told how many peers know that.
	renewed Instant
	told    int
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
