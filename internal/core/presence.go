package core

import (
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/pool"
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
	// A peer that needs no news counts as knownWeight told, so the news ends early
	// where it is not needed.
	knownWeight = 4
	// While it is new itself, a node takes no news of full prefixes. When a whole
	// network starts or heals, everyone would be news, and so nobody would gain.
	settleTime = 2 * time.Minute
	// A node that is drowned out announces itself to shouts more peers a second.
	// It then uses most of its turns at being relayed, as a fake uses all of its own.
	shouts = 4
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
}

func (c *Core) initPresence() {
	c.offerAt, c.dinHash = c.now, keyed.New(c.random)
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

// greet tells a peer that has replied to a ping or a pull whatever it needs to know.
func (c *Core) greet(peer prefix.Host, seen sighting) {
	c.push(peer, seen, c.told < minNews && c.isNews(), false)
}

// greetDrawn greets a peer that has answered a challenge. Only these hear pleas,
// since they were picked at random.
func (c *Core) greetDrawn(peer prefix.Host, seen sighting, known bool) {
	if known && c.mayAnnounce(seen) {
		c.told += knownWeight
	}
	c.push(peer, seen, !known && c.isNews(), c.hungry())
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

// keepHeard does the work of each second.
func (c *Core) keepHeard() {
	c.turnTime += time.Duration(float64(time.Second) / max(c.scale(), 0.001))
	if c.ticks%fadeTicks == 0 {
		c.fadeDin()
	}
	for n := 0; n < shouts && c.drownedOut(); n++ {
		if i, holder := c.randomHolder(); holder != nil {
			c.push(holder.Host, c.slots[i].seen, true, false)
		}
	}
}

// newsFlag returns the flag that asks a challenged peer whether it wants news.
func (c *Core) newsFlag() wire.Flags {
	if c.offerFlag() == 0 && c.isNews() {
		return wire.Announce
	}
	return 0
}

// wantsNewsOf reports whether a Push from a newcomer would be worth its packet.
func (c *Core) wantsNewsOf(host prefix.Host) bool {
	key := c.cfg.Rules.Of(host)
	switch c.pool.Classify(key, host) {
	case pool.Known:
		return false
	case pool.Crowded, pool.Contested:
		return c.now-c.renewed > settleTime && c.dinOf(key) < crowdDin
	default:
		return true
	}
}

// isNews reports whether the node is to tell one more peer that it has come.
// Its first contacts may all be hostile, so a few more are told every second.
func (c *Core) isNews() bool {
	age := c.now - max(c.renewed, c.offerAt)
	return age < newsTime && c.told < minNews+c.pool.Len()/newsPrefixes+int(age/time.Second)*newsRate
}
