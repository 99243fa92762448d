package presence

import (
	"math/bits"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// A prefix has first call on each ration once in up to priorityPeriod.
	priorityPeriod = time.Hour
	priorityBytes  = 4 << 10
	// Help that involves a third party is given thirdPartyRate times a second, and help
	// that goes only to the caller's own IP address ownRate times. Knocks have a ration of their own,
	// since a closed port asks for them without end, and a ping that is not sent counts against a guess.
	thirdPartyRate = 0.1
	ownRate        = 3
	// For help of the second kind a prefix has first call again after turnPerPrefix for each that is remembered,
	// or up to twice that. Attackers in an eighth of them then get at most half of the reserve.
	turnPerPrefix = 100 * time.Millisecond
	// reservedShare of a ration is kept for prefixes that have not asked lately.
	reservedShare = 0.8
	// strangersSent is how many slot holders are asked to ping a caller, since one may be its contact.
	strangersSent = 2
)

// introducer helps other nodes to test and announce their addresses. Attackers want
// to aim its pings at a third party, so it sends very few.
type introducer struct {
	helped                             limit.Recent
	introductions, visits, own, knocks ration
}

// ration bounds something that a node does for its callers: a little for anyone,
// and more for prefixes that have not asked lately.
type ration struct {
	// id keeps the rations apart in helped.
	id               uint64
	anyone, reserved limit.Bucket
}

// newRation lets anyone use up burst at once, and keeps twice as much in reserve.
func newRation(now time.Duration, id uint64, rate float64, burst int) ration {
	return ration{
		id:       id,
		anyone:   limit.NewBucket(now, rate*(1-reservedShare), burst),
		reserved: limit.NewBucket(now, rate*reservedShare, 2*burst),
	}
}

func newIntroducer(x *exchange.Exchange) introducer {
	// A burst lets a seed help a few newcomers that start together.
	const thirdPartyBurst, ownBurst = 4, 8
	now := x.Now()
	return introducer{
		helped:        limit.NewRecent(now, priorityBytes, priorityPeriod, keyed.New(x.Random)),
		introductions: newRation(now, 0, thirdPartyRate, thirdPartyBurst),
		visits:        newRation(now, 1, thirdPartyRate, thirdPartyBurst),
		own:           newRation(now, 2, ownRate, ownBurst),
		knocks:        newRation(now, 3, ownRate, ownBurst),
	}
}

// turn numbers the spans in which a prefix has first call on help for its own address.
func (p *Presence) turn() uint64 {
	return uint64(p.x.Now() / (turnPerPrefix << bits.Len(uint(p.remembered))))
}

// grant takes one help for a caller from a ration, if any is left. Its prefix has first call once in each turn.
func (p *Presence) grant(r *ration, caller prefix.Host, turn uint64) bool {
	now := p.x.Now()
	first := p.introducer.helped.Add(now, uint64(p.x.Rules.Of(caller)), turn<<8|r.id)
	if first && r.reserved.Has(now) {
		r.reserved.Spend(now)
		return true
	}
	return r.anyone.Take(now)
}

// ListFlags returns those of the reply to a pull.
func (p *Presence) ListFlags() wire.Flags {
	flags := p.ReplyFlags() | wire.Attests
	switch {
	case p.knocks():
		return flags | wire.Knocks
	case p.knocker.cannotKnock():
		return flags | wire.OnePort
	}
	return flags
}

// Introduce helps a caller that wants a ping from a stranger. It asks slot holders to send one, and
// knocks itself if the network has few strangers. A tiny one has none, so there a knock is all.
func (p *Presence) Introduce(caller prefix.Host) {
	in := &p.introducer
	p.Knock(caller, caller)
	if p.knocks() && p.remembered < tinyNetwork || !p.grant(&in.introductions, caller, 0) {
		return
	}
	for range strangersSent {
		holder, ok := p.view.RandomHolder()
		if ok && holder.Host != caller {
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
	if sameIP(subject, by) {
		return p.grant(&p.introducer.own, by, p.turn())
	}
	return p.grant(&p.introducer.visits, by, 0)
}
