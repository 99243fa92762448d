package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// A prefix gets one turn at each ration in up to turnPeriod.
const (
	turnPeriod = time.Hour
	turnBytes  = 4 << 10
)

// introducer helps other nodes to test and announce their addresses. Attackers want
// to aim its pings at a third party, so it sends very few.
type introducer struct {
	turns                      limit.Recent
	introductions, visits, own ration
}

// ration bounds something that a node does for its callers: a little for anyone,
// and more for prefixes that have not asked lately.
type ration struct {
	turn           uint64
	anyone, rarely limit.Bucket
}

func newIntroducer(x *exchange.Exchange) introducer {
	now := x.Now()
	anyone, rarely := limit.NewBucket(now, 0.02, 4), limit.NewBucket(now, 0.08, 8)
	return introducer{
		turns:         limit.NewRecent(now, turnBytes, turnPeriod, keyed.New(x.Random)),
		introductions: ration{0, anyone, rarely},
		visits:        ration{1, anyone, rarely},
		own:           ration{2, limit.NewBucket(now, 1, 8), limit.NewBucket(now, 2, 16)},
	}
}

func (p *Presence) grant(r *ration, to prefix.Host) bool {
	now := p.x.Now()
	return p.turns.Add(now, uint64(p.x.Rules.Of(to)), r.turn) && r.rarely.Take(now) || r.anyone.Take(now)
}

// Introduce asks two slot holders to ping a caller that wants to be checked.
func (p *Presence) Introduce(caller prefix.Host) {
	if !p.grant(&p.introductions, caller) {
		return
	}
	for range 2 {
		if holder, ok := p.view.RandomHolder(); ok && holder.Host != caller {
			p.x.Call(holder.Host, &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: holder.Cookie, Host: caller})
		}
	}
}

// MayVisit reports whether to ping a host that a caller has introduced. Another
// port of the caller's own IP address is no third party.
func (p *Presence) MayVisit(by, subject prefix.Host) bool {
	if subject == by || !p.x.Admits(subject) {
		return false
	}
	if subject.Hi == by.Hi && subject.Lo == by.Lo {
		return p.grant(&p.own, by)
	}
	return p.grant(&p.visits, by)
}
