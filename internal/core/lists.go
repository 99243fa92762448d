package core

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// lister writes the lists that answer pulls.
type lister struct {
	// replies holds the latest list for gossip and for crawls.
	replies [2]struct {
		tips  wire.Tips
		until Instant
	}
	hosts []prefix.Host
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
	for n := 0; n < len(c.slots) && len(hosts) < wire.MaxTips; n++ {
		// A crawl gets only holders from a node that serves: fakes among the
		// callers could ignore its pings and so discredit an honest list.
		if !crawl || c.phase != serving {
			hosts = c.news.appendNth(hosts, c.now, n)
		}
		if !crawl {
			hosts = c.callers.appendNth(hosts, c.now, n)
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
