package presence

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// address holds the proposals for the node's outside address, and what peers see.
type address struct {
	// advertised is the operator's proposal in each family, mapped the router's, and port the socket's own.
	advertised [families]prefix.Host
	mapped     prefix.Host
	port       uint16

	// voted is where most slot holders see the node. If they agree only on the
	// IP address, it has the socket's port, which is the one that people forward.
	voted prefix.Host
	// scattered is where one holder of the last vote saw the node, if most did not agree.
	scattered prefix.Host
	// disputed is when a peer last saw the node behind a NAT, at another address than the vote has given.
	disputed time.Duration
	// fairSince is the time from which draws have been fair enough for a vote.
	fairSince, nextVote time.Duration

	visits visits
	// leaving is until when the node still signs for the voted port.
	leaving time.Duration
}

// A node that moves to its guess signs for the old port too for leaveTime, by when its peers know the new one.
// No seat outlasts that time.
const leaveTime = 30 * time.Second

// The positions of the address families in an array, and their number.
const (
	ipv4 = iota
	ipv6
	families
)

func familyOf(h prefix.Host) int {
	if h.Is4() {
		return ipv4
	}
	return ipv6
}

func sameIP(a, b prefix.Host) bool { return a.Hi == b.Hi && a.Lo == b.Lo }

func newAddress(now time.Duration, config Config) address {
	return address{advertised: byFamily(config.Advertise), port: config.Port, disputed: longAgo, fairSince: never, nextVote: now}
}

// byFamily places each host by its family.
func byFamily(hosts ...prefix.Host) (placed [families]prefix.Host) {
	for _, h := range hosts {
		if !h.IsZero() {
			placed[familyOf(h)] = h
		}
	}
	return placed
}

// isTold reports whether the operator has proposed an IPv4 address. The node then learns no other behind a NAT.
func (a *address) isTold() bool { return !a.advertised[ipv4].IsZero() }

// candidate returns the outside IPv4 address that the node stands for, or zero.
//
// A router knows which port it forwards, but not whether a modem or a VPN lies beyond
// it. So its word on the IP address counts only until the peers have voted.
func (a *address) candidate() prefix.Host {
	switch {
	case a.isTold():
		return a.advertised[ipv4]
	case a.voted.IsZero():
		return a.mapped
	case a.visits.passed && !a.guess().IsZero():
		return a.guess()
	}
	return prefix.Host{Hi: a.voted.Hi, Lo: a.voted.Lo, Port: cmp.Or(a.mapped.Port, a.voted.Port)}
}

// guess returns where a router may forward the socket's port, if it gives the node's own packets another.
// The node neither announces that nor signs for it until its visits have passed.
func (a *address) guess() prefix.Host {
	if a.voted.IsZero() || a.port == 0 || a.voted.Port == a.port || a.isTold() || !a.mapped.IsZero() {
		return prefix.Host{}
	}
	return withPort(a.voted, a.port)
}

// candidateIn returns the one that it stands for in a family, or zero. Only the operator can give it one in each.
func (a *address) candidateIn(family int) prefix.Host {
	return byFamily(a.candidate(), a.advertised[ipv6])[family]
}

func (a *address) isCandidate(h prefix.Host) bool {
	return !h.IsZero() && h == a.candidateIn(familyOf(h))
}

func withPort(h prefix.Host, port uint16) prefix.Host {
	return prefix.Host{Hi: h.Hi, Lo: h.Lo, Port: port}
}

// addressFor returns the address to tell a peer. In a canvass that is the one that the peer itself sees, at the port that the router should forward.
func (p *Presence) addressFor(peer exchange.Contact) prefix.Host {
	if p.waitsForVote() && peer.Observed.Is4() && p.port != 0 {
		return withPort(peer.Observed, cmp.Or(p.mapped.Port, p.port))
	}
	return p.candidateIn(familyOf(peer.Host))
}

// hasVoted reports whether a vote has been counted, with or without a winner.
func (a *address) hasVoted() bool { return !a.voted.IsZero() || !a.scattered.IsZero() }

// isVouched reports whether the kernel, the operator or the router says that h leads to the node.
func (p *Presence) isVouched(h prefix.Host) bool {
	return p.local(h) != nil || h == p.advertised[familyOf(h)] || h == p.mapped
}

// SetAdvertised replaces the operator's proposals, of which there is at most one in each family.
func (p *Presence) SetAdvertised(hosts ...prefix.Host) {
	advertised := byFamily(hosts...)
	if advertised[ipv4] != p.advertised[ipv4] {
		p.visits = visits{}
	}
	if advertised != p.advertised {
		p.advertised = advertised
		p.Renew()
	}
}

// SetMapped replaces the router's proposal. Its IP address may be private, or all zeros.
func (p *Presence) SetMapped(h prefix.Host) {
	if cmp.Or(h.Port, p.port) != cmp.Or(p.mapped.Port, p.port) && !p.isTold() {
		p.visits = visits{}
	}
	if h != p.mapped {
		p.mapped = h
		p.Renew()
	}
}

// Owns reports whether h is the node's own address, given a packet's local address.
func (p *Presence) Owns(h, local prefix.Host) bool {
	return !h.IsZero() && (h == local || p.isCandidate(h) || h == p.voted && p.x.Now() < p.leaving)
}

// VotesAt is Owns for a query. A peer may still hold a seat at the port that the node has left for its guess,
// or at the guess from the node's last run.
func (p *Presence) VotesAt(h, local prefix.Host) bool {
	lastRun := h == p.guess() && p.x.Now() < p.started+leaveTime
	return p.Owns(h, local) || !h.IsZero() && (lastRun || p.visits.passed && h == p.voted)
}

// Is reports whether a host in a list is the node itself. A guess does not
// count, since another node behind the same router may have that port.
func (p *Presence) Is(h prefix.Host) bool {
	elected := h == p.voted && p.scattered.IsZero()
	return elected || p.local(h) != nil || h == p.advertised[familyOf(h)] || h == p.visited[familyOf(h)].host
}

// Address returns the outside address that the node signs for, whether or not
// it works, or zero while that is still to be learned.
func (p *Presence) Address() prefix.Host {
	if !p.isTold() && p.voted.IsZero() {
		return cmp.Or(p.advertised[ipv6], p.bound(ipv4), p.bound(ipv6))
	}
	return p.candidate()
}

// Observed returns where peers see the node's packets come from, or zero.
func (p *Presence) Observed() prefix.Host {
	return cmp.Or(p.scattered, p.voted, p.bound(ipv4), p.bound(ipv6))
}

// Rewritten reports whether the vote shows that the node's packets do not leave by its candidate.
func (p *Presence) Rewritten() bool {
	candidate := p.candidate()
	outvoted := candidate.Is4() && !p.voted.IsZero() && p.voted != candidate && p.local(candidate) == nil
	return outvoted || !p.scattered.IsZero()
}

// BehindNAT reports whether peers see the node over IPv4, but at no address of its own host.
func (p *Presence) BehindNAT() bool {
	return p.bound(ipv4).IsZero() && (p.hasVoted() || p.disputed != longAgo)
}

func (p *Presence) seenAtOwn(peer exchange.Contact) bool {
	return peer.Direct || p.isCandidate(peer.Observed) || !peer.Observed.IsZero() && peer.Observed == p.addressFor(peer)
}

func (p *Presence) noteReply(peer exchange.Contact) {
	if peer.Host.Is4() {
		p.visits.latest = peer
	}
	// Anyone can guess a home's inside address, but no peer of the network can have seen it.
	if peer.Direct && p.x.Rules.Admits(peer.Observed) {
		p.noteLocal(peer.Observed)
	} else if peer.Observed.Is4() {
		if !sameIP(peer.Observed, p.voted) || p.scattered.IsZero() && peer.Observed != p.voted {
			p.disputed = p.x.Now()
		}
		p.noteWitness(peer)
	}
	if p.isCandidate(peer.Observed) {
		p.echoed[familyOf(peer.Observed)] = sighting{peer.Observed, p.x.Now()}
	}
	p.forgetLocals()
}
