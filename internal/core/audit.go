package core

import (
	"slices"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// An audit pings one tip for each tipsPerPing, and all must answer. However
	// a liar mixes its list, it then gets a dozen dead addresses in on average,
	// and only by naming live ones that the node does not know.
	tipsPerPing = 32
	// An audit of lenientPings or more forgives one silence, or honest lists
	// would fail too often.
	lenientPings = 5
	maxAudits    = 512
)

// auditor holds lists until a random few of their new tips have answered.
type auditor struct {
	audits      []*audit
	auditSerial uint32
}

type audit struct {
	serial uint32
	// pull is the job that the list came from, and stale what that made of it.
	pull  job
	stale bool
	tips  wire.Tips
	// needed answers admit the list; one silence more than spare rejects it.
	needed, spare int
}

// startAudit checks the list that was just read, with at least leastPings for
// each kind of news. The kinds are pinged apart, since attackers have live
// hosts to spare but no new live prefixes.
func (c *Core) startAudit(a *audit, n news, leastPings int) {
	i := slices.Index(c.audits, nil)
	if i < 0 {
		if i = len(c.audits); i == maxAudits {
			c.auditEnded(a, false)
			return
		}
		c.audits = append(c.audits, nil)
	}
	c.auditSerial++
	// What a crawl already knows need not be read again.
	kept := c.tips[:n.total()]
	if a.pull.purpose == forGossip {
		kept = c.tips
	}
	hosts := make([]prefix.Host, 0, wire.MaxTips)
	for _, t := range kept {
		hosts = append(hosts, t.host)
	}
	c.audits[i], a.serial, a.tips = a, c.auditSerial, slices.Clone(wire.AppendTips(c.buffer[:0], hosts))
	if n.total() > (lenientPings-2)*tipsPerPing {
		// The silence that is forgiven must not be all that was asked of one kind.
		leastPings = max(leastPings, 2)
	}
	var chosen []tip
	for _, kind := range [][]tip{c.tips[:n.prefixes], c.tips[n.prefixes:n.total()]} {
		for p := range min(len(kind), max(leastPings, (len(kind)+tipsPerPing-1)/tipsPerPing)) {
			pick := p + c.random.IntN(len(kind)-p)
			kind[p], kind[pick] = kind[pick], kind[p]
			chosen = append(chosen, kind[p])
		}
	}
	if a.needed = len(chosen); a.needed >= lenientPings {
		a.needed, a.spare = a.needed-1, 1
	}
	for _, t := range chosen {
		c.ask(t.host, job{forAudit, uint16(i), a.serial}, 0, 0)
	}
}

// pinged handles the end of a ping.
func (c *Core) pinged(r *request, answered bool) {
	if answered {
		c.vouch(r.to)
	}
	if answered && r.purpose == forCensus {
		c.polled(r)
	}
	if r.purpose != forAudit {
		return
	}
	a := c.audits[r.owner]
	if a == nil || a.serial != r.serial {
		return
	}
	if answered {
		a.needed--
	} else {
		a.spare--
	}
	if a.needed == 0 || a.spare < 0 {
		c.audits[r.owner] = nil
		c.auditEnded(a, a.needed == 0)
	}
}
