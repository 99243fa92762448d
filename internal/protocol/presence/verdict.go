package presence

import (
	"cmp"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Reachability is whether others can reach the node at its address.
type Reachability uint8

// The degrees of reachability.
const (
	// Unknown: it is too early to say, or no stranger has called in a network too small to have many.
	Unknown Reachability = iota
	// Reachable: peers have lately confirmed the address.
	Reachable
	// Unreachable: the address has failed its trial. The node samples, but is not announced there.
	Unreachable
)

func (r Reachability) String() string { return [...]string{"unknown", "reachable", "unreachable"}[r] }

// Verdict returns the node's outside address, which is zero if it is not known,
// and what its trial has shown. An advertised address is the one that is judged,
// even if the node is sampled at another.
func (p *Presence) Verdict() (prefix.Host, Reachability) {
	address, verdict := p.judgeCandidate(ipv4)
	if (verdict != Reachable || !p.isTold()) && !p.candidateIn(ipv6).IsZero() {
		if second, itsVerdict := p.judgeCandidate(ipv6); !p.isTold() || itsVerdict == Reachable {
			address, verdict = second, itsVerdict
		}
	}
	if verdict == Reachable || p.advertised != [families]prefix.Host{} {
		return address, verdict
	}
	for _, l := range p.locals {
		if p.judgeSource(l.host) == Reachable {
			return l.host, Reachable
		}
	}
	if bound := cmp.Or(p.bound(ipv4), p.bound(ipv6)); address.IsZero() && !bound.IsZero() {
		return bound, p.judgeSource(bound)
	}
	return address, verdict
}

// Unreached reports whether the IPv4 candidate has failed its trial. A node that calls no IPv4 peer holds none.
func (p *Presence) Unreached() bool {
	_, verdict := p.judgeCandidate(ipv4)
	return verdict == Unreachable && p.x.Routed&prefix.IPv4 != 0
}

func (p *Presence) judgeCandidate(family int) (prefix.Host, Reachability) {
	candidate := p.candidateIn(family)
	switch {
	case !p.leavesElsewhere(family):
		return candidate, p.judgeSource(candidate)
	case !p.stands(p.visited[family].of(candidate)):
	case p.visitsProve(family) || p.stands(p.arrived[family].of(candidate)):
		return candidate, Reachable
	default:
		return p.advertised[family], Unknown
	}
	// Neither a router's word nor a guessed port is shown as the node's address.
	return p.advertised[family], p.judgeUnconfirmed()
}

// judgeSource judges an address that the node's packets leave by, which is zero until the vote has found it.
func (p *Presence) judgeSource(h prefix.Host) Reachability {
	verdict := p.judgeUnconfirmed()
	switch {
	case h.IsZero() && p.stands(p.enteredRouter()), p.isDetour(h):
		return Unknown
	case h.IsZero() || !p.isOpen(h):
		return verdict
	case h == p.voted && (p.onlyKnocksCome() || !p.guess().IsZero() && p.visits[ipv4].lead >= p.visits[ipv4].fairTests):
		// A stranger who has named this port may have come in by the other.
	case p.hasHadStranger(h) && !p.isDoubted(h):
		return Reachable
	}
	// It is announced, but a firewall may let in only the peers that it has called.
	return Unknown
}

func (p *Presence) judgeUnconfirmed() Reachability {
	if !p.answered || p.x.Now() < p.trialEnds(longAgo) {
		return Unknown
	}
	return Unreachable
}
