package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// A contact is remembered in two filters that are wiped half a period
	// apart, so that it does not vanish from both while a NAT still has it.
	contactBytes  = 8 << 10
	contactPeriod = 10 * time.Minute
	// For testTime a node asks eagerly to be checked. After that it asks one peer in checkOdds.
	testTime  = time.Minute
	checkOdds = 100
	// A node that may be behind a NAT calls only its seeds and a few others for
	// quietTime, while all the rest are still strangers.
	quietTime = 2 * time.Second
	// A node soon contacts everyone in a network under strangerFloor prefixes,
	// so there the lack of strangers means nothing.
	strangerFloor = 4096
	// seatedTime is how long a seating shows that the advertised address works.
	seatedTime = 2 * time.Minute
)

// Reachability is whether strangers can reach the node.
type Reachability uint8

// The degrees of reachability.
const (
	// Unknown: it is too early to say.
	Unknown Reachability = iota
	// Reachable: a stranger has called, or nothing speaks against it in a
	// network too small to have strangers.
	Reachable
	// Unreachable: no stranger gets through. The node samples, but is not advertised.
	Unreachable
)

func (r Reachability) String() string { return [...]string{"unknown", "reachable", "unreachable"}[r] }

// strangers finds out whether they can reach the node.
//
// A NAT lets in any peer that the node has called, so a call back proves
// nothing. Instead the node asks a peer to have a third one ping it, and
// watches for a request from an address that it has not contacted.
type strangers struct {
	contacted [2]limit.Recent
	// called says that one has called, and forwarded that one did at an earlier
	// address. A router keeps its forwarded ports when its address changes.
	called, forwarded bool
	// small says that the network is under strangerFloor, and answered that some peer has replied.
	small, answered     bool
	testEnds, quietEnds time.Duration
	// checks paces the node's own asking.
	checks limit.Bucket
	introducer
}

func newStrangers(x *exchange.Exchange, quiet bool) strangers {
	now, hash := x.Now(), keyed.New(x.Random)
	s := strangers{
		contacted: [2]limit.Recent{
			limit.NewRecent(now, contactBytes, contactPeriod, hash),
			limit.NewRecent(now-contactPeriod/2, contactBytes, contactPeriod, hash),
		},
		small: true, testEnds: now + testTime, quietEnds: now, checks: limit.NewBucket(now, 4, 8), introducer: newIntroducer(x),
	}
	if quiet {
		s.quietEnds += quietTime
	}
	return s
}

// Quiet reports whether the node should leave its strangers unused for a moment.
func (p *Presence) Quiet() bool { return p.x.Now() < p.quietEnds && !p.called }

// noteFirstReply ends the quiet if there is no NAT, and otherwise counts it from now.
func (p *Presence) noteFirstReply(direct bool) {
	switch {
	case direct:
		p.quietEnds = min(p.quietEnds, p.x.Now())
	case !p.answered && p.Quiet():
		p.quietEnds = p.x.Now() + quietTime
	}
	p.answered = true
}

// moved starts the test afresh, at a new address.
func (p *Presence) moved() {
	p.forwarded, p.called, p.testEnds = p.forwarded || p.called, false, p.x.Now()+testTime
	p.Renew()
}

func (p *Presence) noteContact(h prefix.Host) {
	// A node with an address of its own has no hole in a NAT to mistake.
	if p.called && !p.natted && !p.voted.IsZero() {
		p.contacted[0].Clear()
		p.contacted[1].Clear()
		return
	}
	for i := range p.contacted {
		p.contacted[i].Add(p.x.Now(), h.Hi, h.Lo)
	}
}

// NoteCaller notes the source of a request.
func (p *Presence) NoteCaller(h prefix.Host) {
	if p.called {
		return
	}
	now := p.x.Now()
	p.called = !p.contacted[0].Has(now, h.Hi, h.Lo) && !p.contacted[1].Has(now, h.Hi, h.Lo)
	// The reply keeps the hole open.
	p.noteContact(h)
}

// presumedReachable reports whether the node still has the benefit of the doubt,
// given whether its address is bound or configured.
func (p *Presence) presumedReachable(direct bool) bool {
	return (direct || p.forwarded) && (p.x.Now() < p.testEnds || p.small)
}

// wantsCheck reports whether to ask a peer for a stranger's ping. A node with an
// address of its own first waits a little, as one mostly comes unasked.
func (p *Presence) wantsCheck(direct bool) bool {
	if p.called || !p.Offered() || direct && p.x.Now() < p.testEnds-testTime/2 {
		return false
	}
	return (p.x.Now() < p.testEnds || p.x.Random.IntN(checkOdds) == 0) && p.checks.Take(p.x.Now())
}

// Reachability returns what the test has shown.
func (p *Presence) Reachability() Reachability {
	direct := !p.advertised.IsZero() || !p.bound.IsZero() && !p.natted
	seated, ever := p.LastSeated()
	switch rewritten := p.Rewritten(); {
	case rewritten && !direct:
		return Unreachable
	case rewritten && ever && p.x.Now()-seated < seatedTime, !rewritten && p.called:
		return Reachable
	case p.x.Now() < p.testEnds || !p.answered:
		return Unknown
	case !rewritten && p.presumedReachable(direct):
		return Reachable
	}
	return Unreachable
}
