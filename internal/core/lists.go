package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// foundRoom leaves a fifth of a plain list to slot holders.
	foundRoom = 160
	// briefRoom is enough tips to earn leads, in a packet the size of an answer.
	briefRoom = 24
	// A former holder is named for formerTime, which at the usual draws fills a long list.
	formerTime = 10 * time.Second
)

// listKind says what a pull asks for.
type listKind uint8

const (
	// gossipList names slot holders and recent callers.
	gossipList listKind = iota
	// holderList names only holders, if the node serves: fakes among the callers could
	// ignore a crawl's pings and so discredit an honest list.
	holderList
	// briefList is a few of those, for a caller that is over its quota.
	briefList
	// longList is packed, and names former holders too.
	longList
)

func listKindOf(flags wire.Flags) listKind {
	switch {
	case flags&wire.Crawl == 0:
		return gossipList
	case flags&wire.Long == 0:
		return holderList
	}
	return longList
}

// lister writes the lists that answer pulls.
type lister struct {
	// recent is a ring of the latest former holders. Until the node serves, it holds
	// the hosts that were heard from in a new prefix instead, since a young network's
	// slots are few, and held mostly by attackers.
	recent     [wire.MaxPacked]finding
	nextRecent int
	// replies holds the latest list of each kind.
	replies [longList + 1]struct {
		tips  wire.Tips
		until Instant
	}
}

type finding struct {
	host  prefix.Host
	until Instant
}

func (c *Core) noteRecent(host prefix.Host, until Instant) {
	c.recent[c.nextRecent], c.nextRecent = finding{host, until}, (c.nextRecent+1)%len(c.recent)
}

// noteFormer keeps the holder of a slot that is about to change hands.
func (c *Core) noteFormer(slot int) {
	if holder := c.view.Holder(c.now, slot); holder != nil {
		c.noteRecent(holder.Host, c.now+formerTime)
	}
}

// appendRecent appends up to limit of the recent hosts, the latest first.
func (c *Core) appendRecent(hosts []prefix.Host, limit int) []prefix.Host {
	for n := range limit {
		f := &c.recent[(c.nextRecent+len(c.recent)-1-n)%len(c.recent)]
		if c.now >= f.until {
			break
		}
		hosts = append(hosts, f.host)
	}
	return hosts
}

// tipsFor returns the list to send in a reply. It names only hosts that this
// node has itself heard from in the last minute.
func (c *Core) tipsFor(kind listKind) wire.Tips {
	reply := &c.replies[kind]
	if reply.tips != nil && c.now < reply.until {
		return reply.tips
	}
	hosts, start := make([]prefix.Host, 0, wire.MaxPacked), c.random.IntN(len(c.slots))
	room := wire.MaxTips
	switch {
	case kind == longList:
		hosts, room = c.appendRecent(hosts, wire.MaxPacked), wire.MaxPacked
	case kind == briefList:
		room = briefRoom
	case kind == holderList && c.phase != serving:
		hosts = c.appendRecent(hosts, foundRoom)
	}
	for n := 0; n < len(c.slots) && len(hosts) < room; n++ {
		if kind == gossipList {
			hosts = c.appendCallers(hosts, n)
		}
		if holder := c.view.Holder(c.now, (start+n)%len(c.slots)); holder != nil {
			hosts = append(hosts, holder.Host)
		}
	}
	if kind == longList {
		reply.tips = wire.AppendPacked(reply.tips[:0], hosts)
	} else {
		reply.tips = wire.AppendTips(reply.tips[:0], hosts)
	}
	// A large network changes too slowly for every reply to need a new list.
	if reply.until = c.now + Step; c.pool.Len() > smallMemory {
		reply.until = c.now + time.Second
	}
	return reply.tips
}
