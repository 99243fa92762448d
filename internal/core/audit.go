package core

import (
	"slices"

	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// An audit pings one tip, a second if there are over secondPing, and a third
	// over thirdPing. All must answer.
	secondPing = 64
	thirdPing  = 128
	// A seed and its witnesses may be asked again and again, and be hostile every time.
	seedPings = 3
	// maxAudits outlasts the slowest answer at the fastest crawl.
	maxAudits = 256
)

// auditor holds news until a random few of its tips have answered.
//
// A liar mixes dead addresses with live baits. A list that passes gives its baits
// away, and attackers have live hosts to spare but few live prefixes. So prefixes
// and places are audited apart, and a bait vouches only for the first list to use it.
type auditor struct {
	// audits is a ring, in which a new audit ends the oldest.
	audits      [maxAudits]*audit
	auditSerial uint32
}

type audit struct {
	list
	serial uint32
	// kind is what all the tips would add: NewPrefix or FreePlace.
	kind pool.Novelty
	tips wire.Tips
	// unasked holds the tips to ping once the first has answered. needed counts the answers still missing.
	unasked  []prefix.Host
	needed   int
	answered []informant
}

// startAudit checks one kind of news from a list, of which there must be some.
func (c *Core) startAudit(l list, kind pool.Novelty, tips []tip) {
	c.auditSerial++
	a := &audit{list: l, serial: c.auditSerial, kind: kind}
	hosts := make([]prefix.Host, 0, wire.MaxPacked)
	for _, t := range tips {
		hosts = append(hosts, t.host)
	}
	a.tips = slices.Clone(wire.AppendPacked(c.buffer[:0], hosts))
	for _, over := range [...]int{0, secondPing, thirdPing} {
		if len(tips) > over {
			a.needed++
		}
	}
	if l.source == forRoot || l.source == forWitness {
		a.needed = min(seedPings, len(tips))
	}
	chosen := c.choose(tips, a.needed)
	// Most lies fail on one ping, but a newcomer that is short of leads saves the round trip.
	first := 1
	if l.source == forLead && c.shortOfLeads(len(tips)) {
		first = len(chosen)
	}
	c.audits[a.serial%maxAudits], a.unasked = a, chosen[first:]
	for _, host := range chosen[:first] {
		c.ask(host, job{purpose: forAudit, serial: a.serial}, 0, 0)
	}
}

// choose returns the hosts of up to count random tips, and reorders the tips.
func (c *Core) choose(tips []tip, count int) []prefix.Host {
	hosts := make([]prefix.Host, min(count, len(tips)))
	for i := range hosts {
		pick := i + c.random.IntN(len(tips)-i)
		tips[i], tips[pick] = tips[pick], tips[i]
		hosts[i] = tips[i].host
	}
	return hosts
}

// auditOf returns the audit that still waits for this ping, or nil.
func (c *Core) auditOf(j job) *audit {
	if a := c.audits[j.serial%maxAudits]; a != nil && a.serial == j.serial {
		return a
	}
	return nil
}

// tipAnswered handles a tip that has answered its ping, and what that added to the memory.
func (c *Core) tipAnswered(j job, peer informant, added pool.Novelty) {
	a := c.auditOf(j)
	if a == nil {
		return
	}
	if a.answered = append(a.answered, peer); len(a.answered) < a.needed {
		for _, host := range a.unasked {
			c.ask(host, j, 0, 0)
		}
		a.unasked = nil
		return
	}
	c.audits[a.serial%maxAudits] = nil
	tips := c.readTips(a.tips).of(c.tips, a.kind)
	if added != a.kind && len(tips) > 0 {
		// Another list has brought this tip meanwhile, so it says nothing of those that are left.
		c.startAudit(a.list, a.kind, tips)
		return
	}
	c.admitNews(a.list, a.kind, tips)
	c.followNews(a, tips)
}

func (c *Core) tipSilent(j job) {
	if a := c.auditOf(j); a != nil {
		c.audits[a.serial%maxAudits] = nil
		c.rejectNews(a.list, a.kind)
	}
}
