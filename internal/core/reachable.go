package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A contact is remembered in two filters that are wiped half a period
	// apart, so that it does not vanish from both while a NAT still has it.
	contactBytes  = 8 << 10
	contactPeriod = 10 * time.Minute
	// trialTime is how long a node asks eagerly to be checked. After that it
	// asks one peer in checkOdds.
	trialTime = time.Minute
	checkOdds = 100
	// A node that may be behind a NAT calls only its seeds and a few introducers for
	// hushTime, while all others are still strangers.
	hushTime    = 1500 * time.Millisecond
	introducers = 3
	// A node soon contacts everyone in a network under strangerFloor prefixes,
	// so there the lack of strangers means nothing.
	strangerFloor = 4096
)

// reachability finds out whether strangers can reach the node.
//
// A NAT lets in any peer that the node has called, so a call back proves
// nothing. Instead the node asks a peer to have a third one ping it, and
// watches for a request from an address that it has not contacted.
type reachability struct {
	contacted      [2]limit.Recent
	strangerCalled bool
	// forwarded says that one called at an earlier address. A router keeps its
	// forwarded ports when its address changes.
	forwarded           bool
	trialEnds, hushEnds Instant
	// checks paces the node's own asking.
	checks                limit.Bucket
	introductions, visits favour
}

// favour rations something that a node does for its callers: a little for
// anyone, and more for prefixes that have not asked lately.
type favour struct {
	turn           uint64
	anyone, rarely limit.Bucket
}

func (c *Core) initReachability() {
	hash := keyed.New(c.random)
	c.contacted[0] = limit.NewRecent(c.now, contactBytes, contactPeriod, hash)
	c.contacted[1] = limit.NewRecent(c.now-contactPeriod/2, contactBytes, contactPeriod, hash)
	c.checks = limit.NewBucket(c.now, 4, 8)
	anyone, rarely := limit.NewBucket(c.now, 0.02, 4), limit.NewBucket(c.now, 0.08, 8)
	c.introductions, c.visits = favour{turnCheck, anyone, rarely}, favour{turnVisit, anyone, rarely}
	c.trialEnds, c.hushEnds = c.now+trialTime, c.now
	if c.cfg.Advertise.IsZero() && c.hasSeeds() {
		c.hushEnds += hushTime
	}
}

func (c *Core) grant(f *favour, to prefix.Host) bool {
	return c.turns.Add(c.now, uint64(c.cfg.Rules.Of(to)), f.turn) && f.rarely.Take(c.now) || f.anyone.Take(c.now)
}

func (c *Core) hushed() bool { return c.now < c.hushEnds && !c.strangerCalled }

// seekIntroducers gives a hushed node more peers to ask for a check than its first
// seed, which may have no favours left. They come from that seed's list, in c.tips.
func (c *Core) seekIntroducers() {
	if !c.hushed() {
		return
	}
	c.hushEnds = c.now + hushTime
	for _, host := range c.choose(slices.Clone(c.tips), introducers) {
		c.ask(host, job{purpose: forGreeting}, 0, 0)
	}
}

func (c *Core) noteContact(h prefix.Host) {
	// A node with an address of its own has no hole in a NAT to mistake.
	if c.strangerCalled && !c.natted && !c.address.IsZero() {
		c.contacted[0].Clear()
		c.contacted[1].Clear()
		return
	}
	for i := range c.contacted {
		c.contacted[i].Add(c.now, h.Hi, h.Lo)
	}
}

func (c *Core) noteCaller(h prefix.Host) {
	if c.strangerCalled {
		return
	}
	c.strangerCalled = !c.contacted[0].Has(c.now, h.Hi, h.Lo) && !c.contacted[1].Has(c.now, h.Hi, h.Lo)
	// The reply keeps the hole open.
	c.noteContact(h)
}

// presumedReachable reports whether the node still has the benefit of the doubt,
// given whether its address is bound or configured.
func (c *Core) presumedReachable(direct bool) bool {
	return (direct || c.forwarded) && (c.now < c.trialEnds || c.pool.Len() < strangerFloor)
}

func (c *Core) wantsCheck() bool {
	if c.strangerCalled || c.offerFlag() != 0 {
		return false
	}
	return (c.now < c.trialEnds || c.random.IntN(checkOdds) == 0) && c.checks.Take(c.now)
}

// introduce asks two slot holders to ping a caller that wants to be checked.
func (c *Core) introduce(caller prefix.Host) {
	if !c.grant(&c.introductions, caller) {
		return
	}
	for range 2 {
		if i, holder := c.randomHolder(); holder != nil && holder.Host != caller {
			c.call(holder.Host, &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: c.slots[i].seen.cookie, Host: caller})
		}
	}
}

// visit sends one ping to a host that a peer has introduced, and expects nothing of it.
func (c *Core) visit(by, subject prefix.Host) {
	if c.admits(subject) && c.grant(&c.visits, by) {
		ping := wire.Packet{Kind: wire.Ping}
		binary.LittleEndian.PutUint64(ping.Nonce[:], c.random.Uint64())
		c.call(subject, &ping)
	}
}

func (c *Core) reachabilityStatus() Reachability {
	direct := !c.cfg.Advertise.IsZero() || !c.bound.IsZero() && !c.natted
	switch {
	case c.portRewritten && !direct:
		return Unreachable
	case c.strangerCalled:
		return Reachable
	case c.now < c.trialEnds || c.pool.Len() == 0:
		return ReachabilityUnknown
	case c.presumedReachable(direct):
		return Reachable
	}
	return Unreachable
}
