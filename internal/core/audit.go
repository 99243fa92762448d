package core

import (
	"slices"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// An audit pings one tip of each kind of news, a second if there are over
	// secondPing, and a third over thirdPing. All must answer. However a liar mixes
	// its lists, each live prefix that it gives away then buys it about two dead ones.
	secondPing = 32
	thirdPing  = 128
	maxAudits  = 128
)

// auditor holds lists until a random few of their new tips have answered.
type auditor struct {
	audits      []*audit
	auditSerial uint32
}

type audit struct {
	list
	serial uint32
	tips   wire.Tips
	// unasked holds the tips to ping once the first has answered, since most lies
	// fail on the first. needed counts the answers still missing.
	unasked []prefix.Host
	needed  int
	// rich says that the tips that answer are worth pulling next.
	rich bool
}

// startAudit checks the list that was just read. The kinds of news are pinged
// apart, since attackers have live hosts to spare but no new live prefixes.
func (c *Core) startAudit(l list, n news) {
	i := slices.Index(c.audits, nil)
	if i < 0 {
		if i = len(c.audits); i == maxAudits {
			c.rejectList(l)
			return
		}
		c.audits = append(c.audits, nil)
	}
	c.auditSerial++
	a := &audit{list: l, serial: c.auditSerial, rich: n.prefixes > freePrefixes}
	a.chooseTips(c, c.tips[:n.prefixes], 0)
	a.chooseTips(c, c.tips[n.prefixes:n.total()], freePlaces)
	// Only gossip replaces hosts, so only its list is needed whole.
	kept := c.tips[:n.total()]
	if l.source == forGossip {
		kept = c.tips
	}
	hosts := make([]prefix.Host, 0, wire.MaxTips)
	for _, t := range kept {
		hosts = append(hosts, t.host)
	}
	first := a.unasked[0]
	a.tips = slices.Clone(wire.AppendTips(c.buffer[:0], hosts))
	c.audits[i], a.needed, a.unasked = a, len(a.unasked), a.unasked[1:]
	c.ask(first, job{forAudit, uint16(i), a.serial}, 0, 0)
}

// chooseTips picks those to ping from one kind of news, if it holds more than is free.
func (a *audit) chooseTips(c *Core, kind []tip, free int) {
	for p, over := range [...]int{0, secondPing, thirdPing} {
		if len(kind) > free+over {
			pick := p + c.random.IntN(len(kind)-p)
			kind[p], kind[pick] = kind[pick], kind[p]
			a.unasked = append(a.unasked, kind[p].host)
		}
	}
}

// auditOf returns the audit that still waits for this ping, or nil.
func (c *Core) auditOf(j job) *audit {
	if a := c.audits[j.owner]; a != nil && a.serial == j.serial {
		return a
	}
	return nil
}

func (c *Core) tipAnswered(r *request, seen sighting) {
	a := c.auditOf(r.job)
	if a == nil {
		return
	}
	if a.rich {
		c.addLead(r.to, seen)
	}
	if a.needed--; a.needed == 0 {
		c.audits[r.owner] = nil
		c.admitList(a.list, c.readTips(a.tips))
		return
	}
	for _, host := range a.unasked {
		c.ask(host, r.job, 0, 0)
	}
	a.unasked = nil
}

func (c *Core) tipSilent(r *request) {
	if a := c.auditOf(r.job); a != nil {
		c.audits[r.owner] = nil
		c.rejectList(a.list)
	}
}
