package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// foundRoom leaves a fifth of a list to slot holders.
const foundRoom = 160

// lister writes the lists that answer pulls.
type lister struct {
	// found holds the latest hosts that were heard from in a new prefix, until the
	// node serves. A young network's slots are few, and held mostly by attackers.
	found []finding
	// replies holds the latest list for gossip and for crawls.
	replies [2]struct {
		tips  wire.Tips
		until Instant
	}
	hosts []prefix.Host
}

type finding struct {
	host prefix.Host
	at   Instant
}

func (c *Core) noteFound(host prefix.Host) {
	if c.phase != serving {
		c.found = append(c.found[max(len(c.found)+1-foundRoom, 0):], finding{host, c.now})
	}
}

// tipsFor returns the list to send in a reply. It names only hosts that this
// node has itself heard from in the last minute.
func (c *Core) tipsFor(crawl bool) wire.Tips {
	reply := &c.replies[0]
	if crawl {
		reply = &c.replies[1]
	}
	if reply.tips != nil && c.now < reply.until {
		return reply.tips
	}
	hosts, start := c.hosts[:0], c.random.IntN(len(c.slots))
	for i := len(c.found) - 1; crawl && i >= 0 && c.now-c.found[i].at < relayTime; i-- {
		hosts = append(hosts, c.found[i].host)
	}
	for n := 0; n < len(c.slots) && len(hosts) < wire.MaxTips; n++ {
		// A crawl gets only holders from a node that serves: fakes among the
		// callers could ignore its pings and so discredit an honest list.
		if !crawl {
			hosts = c.appendCallers(hosts, n)
		}
		if holder := c.view.Holder(c.now, (start+n)%len(c.slots)); holder != nil {
			hosts = append(hosts, holder.Host)
		}
	}
	c.hosts, reply.tips, reply.until = hosts, wire.AppendTips(reply.tips[:0], hosts), c.now
	// A large network changes too slowly for every reply to need a new list.
	if c.pool.Len() > smallMemory {
		reply.until += time.Second
	} else {
		reply.until += Step
	}
	return reply.tips
}
