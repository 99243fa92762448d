package core

import (
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// A caller is relayed for relayTime, unless relayRoom others come sooner.
	relayRoom = 64
	relayTime = time.Minute
	// A subnet gets one turn at each favour in up to turnPeriod.
	turnPeriod  = time.Hour
	turnBytes   = 32 << 10
	favourBytes = 4 << 10
	// In a network of up to smallMemory prefixes everyone soon meets everyone.
	smallMemory = 1024
)

// The favours that callers take turns at.
const (
	turnNews = iota << 8
	turnRelay
	turnCheck
	turnVisit
)

// gossiper spreads addresses.
//
// Slot holders alone would never tell anyone of a newcomer, so replies also
// name recent callers. An attacker calls everybody all the time, and wants to
// be all that is relayed. So each subnet is relayed once in a long while, about
// as often as an honest node happens to call.
type gossiper struct {
	// relayed runs on turnTime, which passes faster in a small network, since
	// honest nodes call each relayer more often there.
	relayed  limit.Recent
	turnTime Instant
	// turns is for the other favours.
	turns limit.Recent
	// news holds callers that were news here: what others most need to hear.
	// callers holds the others of full prefixes, which keeps those even.
	news, callers relay
	// contests bounds the pings that settle a prefix full of hearsay.
	contests limit.Bucket
}

// relay is a ring of recent callers.
type relay struct {
	hosts [relayRoom]prefix.Host
	until [relayRoom]Instant
	next  uint
}

func (r *relay) add(now Instant, h prefix.Host) {
	r.hosts[r.next%relayRoom], r.until[r.next%relayRoom] = h, now+relayTime
	r.next++
}

// appendNth appends the caller that came n before the latest, if it is still recent.
func (r *relay) appendNth(hosts []prefix.Host, now Instant, n int) []prefix.Host {
	if i := (r.next - 1 - uint(n)) % relayRoom; n < relayRoom && now < r.until[i] {
		return append(hosts, r.hosts[i])
	}
	return hosts
}

func (c *Core) initGossiper() {
	c.relayed = limit.NewRecent(0, turnBytes, turnPeriod, keyed.New(c.random))
	c.turns = limit.NewRecent(c.now, favourBytes, turnPeriod, keyed.New(c.random))
	c.contests = limit.NewBucket(c.now, 2, 8)
}

// gossip pulls from a random slot holder.
func (c *Core) gossip() {
	if i, holder := c.randomHolder(); holder != nil {
		var flags wire.Flags
		if c.mayAnnounce(c.slots[i].seen) {
			flags |= wire.Announce
		}
		c.ask(holder.Host, job{purpose: forGossip}, flags, c.slots[i].seen.cookie)
	}
}

// randomHolder returns the first filled slot from a random one on, or nil.
func (c *Core) randomHolder() (int, *Peer) {
	start := c.random.IntN(len(c.slots))
	for n := range c.slots {
		i := (start + n) % len(c.slots)
		if holder := c.view.Holder(c.now, i); holder != nil {
			return i, holder
		}
	}
	return 0, nil
}

// announced handles a caller whose cookie has proven its address.
func (c *Core) announced(host prefix.Host) {
	list, turn := &c.news, uint64(turnNews)
	switch novelty, full := c.vouch(host); {
	case novelty == pool.Known && !full:
		return
	case novelty == pool.Known, novelty == pool.Crowded:
		list, turn = &c.callers, turnRelay
	}
	if c.relayed.Add(c.turnTime, uint64(c.cfg.Rules.Of(host)), turn|host.Subnet()&0xff) {
		list.add(c.now, host)
	}
}

// vouch remembers a host that is known to receive packets. It returns what that
// was worth, and whether the host's prefix has no place left.
func (c *Core) vouch(host prefix.Host) (pool.Novelty, bool) {
	key := c.cfg.Rules.Of(host)
	novelty, cell, full := c.pool.Vouch(key, host)
	if novelty == pool.NewPrefix {
		c.noteFound(host)
		c.offerNewcomer(key, host, cell)
	}
	return novelty, full
}
