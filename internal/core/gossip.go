package core

import (
	"time"

	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// A caller is relayed for relayTime, unless relayRoom others come sooner.
	relayRoom = 64
	relayTime = time.Minute
	// A subnet gets one turn at each favour in up to turnPeriod.
	turnPeriod  = time.Hour
	turnBytes   = 32 << 10
	favourBytes = 4 << 10
	// For settleTime after it starts or heals, a node asks for no news of full
	// prefixes but crowds. If the whole network did, everyone would be news, and nobody would gain.
	settleTime = 2 * time.Minute
	// In a network of up to smallMemory prefixes everyone soon meets everyone.
	smallMemory = 1024
)

// The favours that callers take turns at.
const (
	turnNews = iota << 8
	turnRelay
	turnCheck
	turnVisit
	turnLead
)

// gossiper spreads addresses.
//
// Slot holders alone would never tell anyone of a newcomer, so replies also
// name recent callers that the node did not know. An attacker calls everybody all
// the time, and wants to be all that is relayed. So each subnet is relayed once in
// a long while, about as often as an honest node happens to call.
type gossiper struct {
	// news holds callers for which there was room: what others most need to hear.
	// callers holds the rest, which keeps full prefixes even.
	news, callers relay
	// relayed runs on turnTime, which passes faster in a small network, since
	// honest nodes call each relayer more often there.
	relayed  limit.Recent
	turnTime Instant
	// turns is for the other favours.
	turns limit.Recent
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

// appendCallers appends from each ring the caller that came n before the latest,
// if it is still recent.
func (c *Core) appendCallers(hosts []prefix.Host, n int) []prefix.Host {
	for _, r := range [...]*relay{&c.news, &c.callers} {
		if i := (r.next - 1 - uint(n)) % relayRoom; n < relayRoom && c.now < r.until[i] {
			hosts = append(hosts, r.hosts[i])
		}
	}
	return hosts
}

func (c *Core) initGossiper() {
	c.relayed = limit.NewRecent(0, turnBytes, turnPeriod, keyed.New(c.random))
	c.turns = limit.NewRecent(c.now, favourBytes, turnPeriod, keyed.New(c.random))
	c.contests = limit.NewBucket(c.now, 2, 8)
}

// passTurns adds a second to turnTime.
func (c *Core) passTurns() {
	c.turnTime += time.Duration(float64(time.Second) / max(c.scale(), 1.0/fullMemory))
}

// gossip pulls from a random slot holder.
func (c *Core) gossip() {
	if i, holder := c.randomHolder(); holder != nil {
		c.pull(c.informant(holder.Host, c.slots[i].seen), job{purpose: forGossip})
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
	list, turn := c.relayFor(host, c.vouch(host))
	if list != nil && c.relayed.Add(c.turnTime, uint64(c.cfg.Rules.Of(host)), turn) {
		list.add(c.now, host)
	}
}

// relayFor returns the ring that a caller belongs in, if any, and the turn that it needs.
func (c *Core) relayFor(host prefix.Host, novelty pool.Novelty) (*relay, uint64) {
	switch subnet := host.Subnet() & 0xff; novelty {
	case pool.Known:
		return nil, 0
	case pool.Crowded:
		return &c.callers, turnRelay | subnet
	default:
		return &c.news, turnNews | subnet
	}
}

// wantsNewsOf reports whether a Push from a caller would be worth its packet.
func (c *Core) wantsNewsOf(host prefix.Host) bool {
	key := c.cfg.Rules.Of(host)
	novelty := c.pool.Classify(key, host)
	if novelty >= pool.Crowded && c.now-c.renewed < settleTime && c.dinOf(key) < crowdDin {
		return false
	}
	list, turn := c.relayFor(host, novelty)
	return list != nil && !c.relayed.Has(c.turnTime, uint64(key), turn)
}

// vouch remembers a host that is known to receive packets, and returns what that was worth.
func (c *Core) vouch(host prefix.Host) pool.Novelty {
	key := c.cfg.Rules.Of(host)
	novelty, cell := c.pool.Vouch(key, host)
	if novelty == pool.NewPrefix {
		if c.phase != serving {
			c.noteRecent(host, c.now+relayTime)
		}
		c.offerNewcomer(key, host, cell)
	}
	return novelty
}
