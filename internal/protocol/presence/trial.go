package presence

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// How peers confirm an address depends on whether the node's packets leave by it.
//
// If they do, a NAT lets in every peer that the node has called, so a call back proves
// nothing. The node waits for a stranger, and asks peers to send one (wire.Check).
//
// If they leave by another, any caller is proof. The node asks peers to visit the
// address (wire.Introduce), and waits for a challenge that names it.

const (
	// A confirmation is good for restTime. Then, as after each renewal, the address is on
	// trial for trialTime. Together they are the 2 minutes in which every node is sampled.
	restTime  = time.Minute
	trialTime = time.Minute
	// In a trial a node asks eagerRate peers a second for help, and eagerBurst at once.
	// After a failed one it asks one peer in idleOdds, which is one every 5 s.
	eagerRate  = 4
	eagerBurst = 8
	idleOdds   = 100

	// A node soon contacts everyone in a network under smallNetwork prefixes, so there
	// the lack of strangers means nothing.
	smallNetwork = 4096
	// Under tinyNetwork prefixes a knock, which is a ping from another port of a contact, stands
	// in for a stranger. Some NATs let that in too, but with every peer called about once
	// a minute, those NATs let in everyone.
	tinyNetwork = 1024
	// spareTime is enough for a seed to have a stranger sent over far links.
	spareTime = 1500 * time.Millisecond
)

// trial holds what peers have shown of the node's addresses.
type trial struct {
	// remembered is the number of prefixes in the memory.
	remembered int
	// doors are the addresses that packets leave by, one for each family.
	doors [families]door
	// echoed is the last reply to say that a packet came from the candidate,
	// and visited the last challenge to name it.
	echoed, visited sighting
	// answered says that some peer has replied, and began is when one first did, or else when the node started.
	answered bool
	began    time.Duration
	// asking paces the node's requests for help.
	asking limit.Bucket
}

// door records the strangers that have come in by an address that packets leave by.
// It outlasts a change of that address, as a router's forwarded ports do.
type door struct {
	// entered is when the last one came, or longAgo.
	entered time.Duration
	// knocked says that peers knock, so that silence means something in a small network too.
	knocked bool
}

// sighting is a time at which a peer has named an address of the node.
type sighting struct {
	host prefix.Host
	at   time.Duration
}

// of returns the time if the address was h, and otherwise longAgo.
func (s sighting) of(h prefix.Host) time.Duration {
	if h.IsZero() || h != s.host {
		return longAgo
	}
	return s.at
}

func newTrial(now time.Duration) trial {
	return trial{
		began:  now,
		doors:  [families]door{{entered: longAgo}, {entered: longAgo}},
		asking: limit.NewBucket(now, eagerRate, eagerBurst),
	}
}

// stands reports whether a confirmation has yet to expire.
func (p *Presence) stands(confirmed time.Duration) bool {
	return p.x.Now() < confirmed+restTime+trialTime
}

// trialEnds returns the time by which an address must be confirmed again.
func (p *Presence) trialEnds(confirmed time.Duration) time.Duration {
	return max(p.renewed, confirmed+restTime) + trialTime
}

// mayAsk reports whether to ask one more peer for a confirmation, and counts that.
func (p *Presence) mayAsk(confirmed time.Duration) bool {
	now := p.x.Now()
	if now < confirmed+restTime {
		return false
	}
	if now >= p.trialEnds(confirmed) && p.x.Random.IntN(idleOdds) > 0 {
		return false
	}
	return p.asking.Take(now)
}

// isExempt reports whether an address that packets leave by stays open without strangers:
// the network is too small to have any, and there is other reason to trust it.
func (p *Presence) isExempt(h prefix.Host) bool {
	door := &p.doors[familyOf(h)]
	// Where peers knock, an old visit is no reason: they would have come again.
	provedOnce := door.entered != longAgo && !door.knocked
	return p.remembered < smallNetwork && (p.isVouched(h) || provedOnce)
}

// isEarly reports whether a stranger who came at this time may have been a contact of the last run,
// in a network where nobody knocks and one visit counts for good.
func (p *Presence) isEarly(came time.Duration) bool {
	return p.remembered >= tinyNetwork && p.remembered < smallNetwork && came < p.started+contactPeriod/2
}

// hasHadStranger reports whether one has surely come in by an address that packets leave by.
func (p *Presence) hasHadStranger(h prefix.Host) bool {
	entered := p.doors[familyOf(h)].entered
	return entered != longAgo && !p.isEarly(entered)
}

// isOpen reports whether to announce an address that packets leave by. Only one that is
// vouched for, or has worked before, has the benefit of the doubt during a trial.
func (p *Presence) isOpen(h prefix.Host) bool {
	entered := p.doors[familyOf(h)].entered
	trusted := entered != longAgo || p.isVouched(h)
	return trusted && p.x.Now() < p.trialEnds(entered) || p.isExempt(h)
}

// leavesElsewhere reports whether the node's packets do not leave by its candidate.
func (p *Presence) leavesElsewhere() bool {
	candidate := p.candidate()
	return p.Rewritten() || !candidate.IsZero() && !p.stands(p.echoed.of(candidate))
}

// wantsStranger reports whether to ask a peer to have the node pinged where it sees it.
func (p *Presence) wantsStranger(peer exchange.Contact) bool {
	undecided := p.advertised.IsZero() && !p.hasVoted()
	entered := p.doors[familyOf(peer.Observed)].entered
	if !p.seenAtOwn(peer) && !undecided || p.isExempt(peer.Observed) && entered != longAgo {
		return false
	}
	// A ping does not say at which outside port it came in, so none is sent for while another port is claimed.
	if claim := p.claim(peer); claim != p.candidate() && claim != peer.Observed {
		return false
	}
	// To a node without a NAT they mostly come unasked, so it waits for half of the trial.
	if peer.Direct && p.x.Now() < p.trialEnds(entered)-trialTime/2 {
		return false
	}
	return p.mayAsk(entered)
}

// SparesStrangers reports whether the node should call nobody but its seeds for now. The peers of a node that
// can't knock seldom can. In a tiny network it has soon called them all, and none is left to be its stranger.
func (p *Presence) SparesStrangers(required float64) bool {
	needsOne := p.advertised.IsZero() && p.bound == [families]prefix.Host{} && p.doors[ipv4].entered == longAgo
	return needsOne && p.introducer.knock == nil && required < tinyNetwork && p.x.Now() < p.began+spareTime
}

// wantsVisit reports whether to ask a peer to ping the candidate. Wanted says that
// the peer has asked for the node's address.
func (p *Presence) wantsVisit(peer exchange.Contact, wanted bool) bool {
	candidate := p.claim(peer)
	switch {
	case candidate.IsZero() || candidate == peer.Observed || candidate.Family() != peer.Host.Family():
		return false
	case p.advertised.IsZero() && !sameIP(candidate, peer.Observed):
		// Only the operator may tell peers an IP address that they don't see: a VPN may be hiding it.
		return false
	case p.leavesElsewhere() || candidate != p.candidate():
		return wanted || p.mayAsk(p.visited.of(candidate))
	}
	return wanted && p.isOpen(candidate)
}

// NoteCall notes a host that the node writes to.
func (p *Presence) NoteCall(h prefix.Host) {
	p.contacts.add(p.x.Now(), h.AnyPort())
	// This starts well before it is needed, since a memory can shrink.
	if p.remembered < smallNetwork {
		p.contacts.add(p.x.Now(), h)
	}
}

// NoteCaller notes the source of a request that the node replies to.
func (p *Presence) NoteCaller(from prefix.Host) {
	now := p.x.Now()
	stranger := !p.contacts.has(now, from.AnyPort())
	knock := !stranger && p.remembered < tinyNetwork && !p.contacts.has(now, from)
	contact := !stranger && !knock
	if contact || p.isEarly(now) {
		// The reply keeps the hole open. Other strangers are not recorded, or a flood would fill the filters.
		p.NoteCall(from)
	}
	if contact {
		return
	}
	door := &p.doors[familyOf(from)]
	if source := p.source(from.Family()); !source.IsZero() && !p.isOpen(source) {
		p.Renew()
	}
	door.entered = now
	door.knocked = door.knocked || knock
}

// NoteChallenge notes the address that a challenge names.
func (p *Presence) NoteChallenge(target prefix.Host) {
	if target != p.candidate() {
		return
	}
	if p.x.Now() >= p.trialEnds(p.visited.of(target)) && p.leavesElsewhere() {
		p.Renew()
	}
	p.visited = sighting{target, p.x.Now()}
}

// source returns the address by which the node's packets of a family leave, or zero.
func (p *Presence) source(family prefix.Family) prefix.Host {
	if family == prefix.IPv6 {
		return p.bound[ipv6]
	}
	if p.Rewritten() {
		return prefix.Host{}
	}
	return cmp.Or(p.voted, p.bound[ipv4])
}
