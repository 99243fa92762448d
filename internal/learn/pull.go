package learn

import (
	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/wire"
)

// Hosts have moved when under movedShare of the remembered prefixes answer.
const movedShare = 0.8

// pull follows one list from the request to the memory.
type pull struct {
	flags wire.Flags
	// asked may be empty.
	asked wire.Slice
	// seed is set if the peer is one, and hears how the pull goes.
	seed func(SeedState)

	// sliced and young are the reply's flags, and listed is its number of tips.
	sliced, young bool
	listed        int
	// filled is the part of asked that it covers, and size that of the sender's memory
	// by that part. Full says that this is what a memory should have.
	filled wire.Slice
	size   int
	full   bool
	// moved says that the node's own hosts have, so that new ones are as good as new prefixes.
	moved      bool
	news, rest []tip
}

func (p *pull) report(state SeedState) {
	if p.seed != nil {
		p.seed(state)
	}
}

func (l *Learner) ask(peer exchange.Contact, p *pull) {
	held, _ := l.pool.Count(p.asked)
	p.asked.Known = max(uint16(l.need.Answering*float64(held)), 1)
	request := exchange.Request{Kind: wire.Pull, To: peer.Host, Cookie: peer.Cookie, Flags: p.flags | wire.Long | l.self.PullFlags(peer), Slice: p.asked}
	if p.seed != nil {
		request.Tries = exchange.Insist
	}
	request.Done = func(r *exchange.Reply) {
		if r == nil {
			p.report(SeedSilent)
			return
		}
		p.report(SeedCrawling)
		l.read(p, r)
		l.check(p)
	}
	l.x.Ask(request)
}

func (l *Learner) read(p *pull, r *exchange.Reply) {
	tips := l.usable(make([]tip, 0, wire.MaxPacked), r.Tips)
	if p.sliced, p.young = r.Flags&wire.Sliced != 0, r.Flags&wire.CatchingUp != 0; p.sliced {
		if tips, p.filled, p.size = within(p.asked, tips, &l.x.Rules, r.Flags&wire.More != 0); p.young {
			p.size = 0
		}
	}
	p.listed, p.full = len(tips), p.size >= l.crawl.fullSize(l.need.Prefixes)
	p.moved = !l.need.Serving && l.need.Answering < movedShare && l.pool.Population() >= l.need.Prefixes
	// Attackers have live hosts to spare as bait, but few live prefixes, and fewer still in one slice.
	p.news, p.rest = l.sift(tips, p.sliced || p.moved)
}

func (l *Learner) check(p *pull) {
	sample, pings, scouts := p.news, min(leastPings+len(p.news)/tipsPerPing, mostPings), 0
	switch l.crawl.hold(p.asked, l.x.Now()); {
	case len(p.news) == 0:
		sample, pings = p.rest, 1
	case p.full:
		l.crawl.hold(p.filled, l.x.Now()+auditTime)
		if pings = slicePings; p.seed != nil {
			scouts = seedScouts
		}
	}
	l.audit(sample, pings, scouts, func(passed bool) int {
		if !passed {
			p.report(SeedUnreliable)
			return 0
		}
		return l.admit(p)
	})
}

// admit returns what the list's hosts are worth as leads.
func (l *Learner) admit(p *pull) (worth int) {
	for _, t := range p.news {
		// The sender has just heard from the hosts of a list that is no slice.
		if l.hear(t, !p.sliced) || p.moved && worth < 2*eagerNews {
			worth++
		}
	}
	for _, t := range p.rest {
		l.hear(t, false)
	}
	l.crawl.noteNews(l.x.Now(), worth, p.listed)
	if l.crawl.cover(p.filled, p.size); p.young {
		p.report(SeedCatchingUp)
	} else {
		p.report(SeedDone)
	}
	if p.full {
		return fullWorth
	}
	return min(worth, fullWorth-1)
}
