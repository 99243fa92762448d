package presence

import (
	"cmp"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Outcome is how the probation of an address stands. It does not say whether the port is open: a liar can
// pass for a stranger, some closed routers let knocks in, and the calls to an open port can be lost.
type Outcome uint8

// The outcomes of a probation.
const (
	// Pending: it is too early to say, or no peer can test the address.
	Pending Outcome = iota
	// Confirmed: the calls that the probation waits for have lately come.
	Confirmed
	// Unconfirmed: they have stayed away.
	Unconfirmed
)

func (o Outcome) String() string { return [...]string{"pending", "confirmed", "unconfirmed"}[o] }

// Outcome returns the node's outside address, which is zero if it is not known, and how its probation stands.
// An advertised address is the one that is returned, even if the node is sampled at another.
func (p *Presence) Outcome() (prefix.Host, Outcome) {
	address, outcome := p.outcomeIn(ipv4)
	if (outcome != Confirmed || !p.isTold()) && !p.candidateIn(ipv6).IsZero() {
		if second, itsOutcome := p.outcomeIn(ipv6); !p.isTold() || itsOutcome == Confirmed {
			address, outcome = second, itsOutcome
		}
	}
	if outcome == Confirmed || p.advertised != [families]prefix.Host{} {
		return address, outcome
	}
	for _, l := range p.locals {
		// A small network has few strangers to confirm the oldest address, so a host with two would waver between them.
		oldest := p.bound(familyOf(l.host))
		if waits := p.remembered < smallNetwork && p.outcomeAt(oldest) == Pending; !waits && p.outcomeAt(l.host) == Confirmed {
			return l.host, Confirmed
		}
	}
	if bound := cmp.Or(p.bound(ipv4), p.bound(ipv6)); address.IsZero() && !bound.IsZero() {
		return bound, p.outcomeAt(bound)
	}
	return address, outcome
}

// Unreached reports whether the IPv4 candidate has failed its probation. A node that calls no IPv4 peer holds none.
func (p *Presence) Unreached() bool {
	_, outcome := p.outcomeIn(ipv4)
	return outcome == Unconfirmed && p.x.Routed&prefix.IPv4 != 0
}

// outcomeIn is for a family's candidate.
func (p *Presence) outcomeIn(family int) (prefix.Host, Outcome) {
	candidate := p.candidateIn(family)
	now := p.x.Now()
	switch {
	case !p.leavesElsewhere(family):
		return candidate, p.outcomeAt(candidate)
	case candidate == p.tested() && !p.visits.passed:
	case p.isInDoubt(candidate):
		// Knocks are asked for once the visits have passed.
		if now < p.visits.turned+probationTime {
			return p.advertised[family], Pending
		}
	case p.stands(p.visited[family].of(candidate)):
		return candidate, Confirmed
	case !candidate.IsZero() && now < p.stoodBy+probationTime:
		// It has asked for the lack of challenges.
		return p.advertised[family], Pending
	}
	// Neither a router's word nor a guessed port is shown as the node's address.
	return p.advertised[family], p.outcomeOfSilence()
}

// outcomeAt is for an address that the node's packets leave by, which is zero until the vote has found it.
func (p *Presence) outcomeAt(h prefix.Host) Outcome {
	switch {
	case h.IsZero() && p.stands(p.enteredRouter()):
		return Pending
	case h.IsZero():
	case p.stands(p.door(h).entered):
		return Confirmed
	case p.isOpen(h), p.isHeldBack(h) && (!p.Offered() || p.isUnanswered()):
		// Its probation goes on, or nobody can come, or the node asks nobody to.
		return Pending
	}
	return p.outcomeOfSilence()
}

func (p *Presence) outcomeOfSilence() Outcome {
	if !p.answered || p.x.Now() < p.probationEnds(longAgo) {
		return Pending
	}
	return Unconfirmed
}
