package core

import (
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// In its first newsTime a newcomer tells of itself to minNews peers, to one
	// more for each newsPrefixes that it knows, and to newsRate more each second.
	// They tell the rest. Only the first minNews are told without being asked.
	newsTime     = time.Minute
	newsRate     = 1
	minNews      = 12
	newsPrefixes = 16
	// A node that is drowned out tells up to shoutRate peers a second. It then uses
	// most of its turns at being relayed, as a fake uses all of its own.
	shoutRate = 5
)

// presence is how a node gets itself sampled: which address is its own, whether
// strangers can reach it there, and when to ask for attention.
type presence struct {
	locator
	reachability
	beggar
	crowds

	// The node is not offered as a sample until offerAt.
	offerAt Instant
	// renewed is when it last became a newcomer, and told how many peers know that.
	renewed Instant
	told    int
	shouts  limit.Bucket
}

func (c *Core) initPresence() {
	c.offerAt, c.dinHash = c.now, keyed.New(c.random)
	c.shouts = limit.NewBucket(c.now, shoutRate, shoutRate)
	c.initReachability()
	c.renew()
}

// renew makes the node announce itself as a newcomer would.
func (c *Core) renew() {
	c.renewed, c.told, c.seatings = c.now, 0, [2]Instant{c.now + firstBeg - begAfter, c.now}
}

// SetServing sets whether the node may be returned as a sample. At until it
// becomes the opposite, or never if that is zero.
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

// greet tells a peer that has replied to a ping or a pull whatever it needs to know.
func (c *Core) greet(peer prefix.Host, seen sighting) {
	c.push(peer, seen, c.told < minNews && c.isNews(), false)
}

// greetDrawn greets a peer that has answered a challenge. Only these hear pleas,
// since they were picked at random.
func (c *Core) greetDrawn(peer prefix.Host, seen sighting, wanted bool) {
	c.push(peer, seen, wanted && c.hasNews() && (c.ownDin() < crowdDin || c.shouts.Take(c.now)), c.hungry())
}

func (c *Core) push(peer prefix.Host, seen sighting, news, beg bool) {
	var flags wire.Flags
	if news && c.mayAnnounce(seen) {
		c.told++
		flags |= wire.Announce
	}
	if beg && c.mayAnnounce(seen) {
		flags |= wire.Beg
	}
	if c.wantsCheck() {
		flags |= wire.Check
	}
	if flags != 0 {
		c.call(peer, &wire.Packet{Kind: wire.Push, Flags: flags, Cookie: seen.cookie})
	}
}

// newsFlag returns the flag that asks a challenged peer whether it wants news.
func (c *Core) newsFlag() wire.Flags {
	if c.offerFlag() == 0 && c.hasNews() {
		return wire.Announce
	}
	return 0
}

// hasNews reports whether to push to a peer that wants it. A newcomer to a crowd
// is due too little to need telling of.
func (c *Core) hasNews() bool {
	din := c.ownDin()
	return din >= shoutDin || din < crowdDin && c.isNews()
}

// isNews reports whether the node is to tell one more peer that it has come.
// Its first contacts may all be hostile, so a few more are told every second.
func (c *Core) isNews() bool {
	age := c.now - max(c.renewed, c.offerAt)
	return age < newsTime && c.told < minNews+c.pool.Len()/newsPrefixes+int(age/time.Second)*newsRate
}
