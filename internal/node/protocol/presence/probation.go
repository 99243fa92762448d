package presence

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// How peers confirm an address depends on whether the node's packets leave by it.
//
// If they do, a NAT lets in every peer that the node has called, so a call back proves
// nothing. The node waits for a stranger, and asks peers to send one (wire.Check).
//
// If they leave by another, a contact will do. The node asks peers to visit the
// address (wire.Introduce), and counts who comes (visits.go).

const (
	// A confirmation is good for restTime. Then, as after each renewal, the address is on
	// probation for probationTime. Together they are the 2 minutes in which every node is sampled.
	restTime      = time.Minute
	probationTime = time.Minute
	// On probation a node asks eagerRate peers a second for help, and eagerBurst at once.
	// After a failed one it asks one peer in idleOdds, which is one every 5 s.
	eagerRate  = 4
	eagerBurst = 8
	idleOdds   = 100

	// A node soon contacts everyone in a network under smallNetwork prefixes. So there a knock,
	// which is a ping from another port of a contact, stands in for a stranger.
	smallNetwork = 4096
	// Memories differ, so a node knocks under knockNetwork prefixes.
	knockNetwork = smallNetwork * 3 / 2
	// Some NATs let a knock in too. Under tinyNetwork prefixes every peer is called about once
	// a minute, so those NATs let in everyone.
	tinyNetwork = 1024
	// Only notedStrangers a second become contacts, or a flood would fill the filters.
	notedStrangers = 20
	// The share of peers that knock is taken over the last knockLists lists.
	// Under fewestLists may all be from seeds, and say nothing of the network.
	knockLists, fewestLists = 32, 8
	// After silenceTime without a reply, it is the link that keeps knocks away.
	silenceTime = 10 * time.Second
	// spareTime is enough to ask a seed twice for a stranger, though both rest before they read a request.
	spareTime = 4 * time.Second
	// No node serves among under fewestPeers prefixes. Their knocks are awaited only for launchWait, since
	// a seed can't tell that its own are dropped until somebody has been announced.
	fewestPeers = 8
	launchWait  = 10 * time.Second
)

// probation holds what peers have shown of the node's addresses.
type probation struct {
	// remembered is the number of prefixes in the memory, and required that of those which the node must reach.
	remembered int
	required   float64
	// launched says that the memory has had fewestPeers.
	launched bool
	// awaitedKnocks is what awaitsKnocks last said.
	awaitedKnocks bool
	// forgot is when the node last wrote to a host that it has not noted, as it may have before its start.
	forgot time.Duration
	// echoed is, for each family, the last reply to say that a packet came from the candidate,
	// and visited the last challenge to name it.
	echoed, visited [families]sighting
	// answered says that some peer has replied, and began is when one first did, or else when the node started.
	answered bool
	began    time.Duration
	// replied is when one last did.
	replied time.Duration
	// knocking and onePort are the shares of the latest lists that have each of those flags.
	knocking, onePort, lists float64
	// asking limits how often the node asks for help, and noting how many strangers it notes.
	asking, noting limit.Bucket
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

func newProbation(now time.Duration) probation {
	return probation{
		forgot:  now,
		began:   now,
		replied: longAgo,
		asking:  limit.NewBucket(now, eagerRate, eagerBurst),
		noting:  limit.NewBucket(now, notedStrangers, notedStrangers),
	}
}

// stands reports whether a confirmation has yet to expire.
func (p *Presence) stands(confirmed time.Duration) bool {
	return p.x.Now() < confirmed+restTime+probationTime
}

// probationEnds returns the time by which an address must be confirmed, given when its probation is due.
func (p *Presence) probationEnds(due time.Duration) time.Duration {
	return max(p.renewed, due) + probationTime
}

// mayAsk reports whether to ask one more peer for a confirmation, and counts that.
func (p *Presence) mayAsk(due time.Duration) bool {
	now := p.x.Now()
	if now < due {
		return false
	}
	if now >= p.probationEnds(due) && p.x.Random.IntN(idleOdds) > 0 {
		return false
	}
	return p.asking.Take(now)
}

// NoteList notes the flags of a list that the node has pulled.
func (p *Presence) NoteList(flags wire.Flags) {
	untested := p.nobodyKnocks()
	p.lists = min(p.lists+1, knockLists)
	knocks := flags&wire.Knocks != 0
	limit.NoteShare(&p.knocking, p.lists, knocks)
	limit.NoteShare(&p.onePort, p.lists, !knocks && flags&wire.OnePort != 0)
	// A home that has waited for knocks in vain is announced from now on, and is news to its peers.
	if !untested && p.nobodyKnocks() && p.remembered < smallNetwork && !p.isNew() {
		p.Renew()
	}
}

func (p *Presence) peersKnock() bool { return p.knocking > 0.5 }

// nobodyKnocks reports whether an open port of a small network gets the same packets as a closed one.
func (p *Presence) nobodyKnocks() bool { return p.lists >= fewestLists && p.onePort > 2.0/3 }

// awaitsKnocks reports whether an address must be tested before it is announced. In a small network a closed one would
// stay for good: the node's own calls keep it open to every peer, and they would count it in the size that newcomers must reach.
func (p *Presence) awaitsKnocks() bool {
	switch {
	case max(float64(p.remembered), p.required) >= smallNetwork:
		return false
	case !p.launched && p.answered && p.x.Now() >= p.began+launchWait:
		return false
	case p.lists < fewestLists && p.knocker.knock != nil:
		return true // the peers of a node that can't knock seldom can
	}
	return p.knocking > 1.0/3
}

// noteAnswered begins the probation anew after a silence, in which no knock could be asked for.
func (p *Presence) noteAnswered() {
	now := p.x.Now()
	if p.isUnanswered() && p.awaitsKnocks() {
		p.Renew()
	}
	if !p.answered {
		p.answered, p.began = true, now
	}
	p.replied = now
}

func (p *Presence) isUnanswered() bool { return p.x.Now() >= p.replied+silenceTime }

// isHeldBack reports whether an address would be announced, if the node awaited no knock.
func (p *Presence) isHeldBack(h prefix.Host) bool { return p.isVouched(h) && p.awaitsKnocks() }

// followKnocks makes news of a node that has waited for knocks in vain, once none are to be had.
func (p *Presence) followKnocks() {
	awaits := p.awaitsKnocks()
	if p.awaitedKnocks && !awaits && p.remembered < smallNetwork && !p.isNew() {
		p.Renew()
	}
	p.awaitedKnocks = awaits
}

// isExempt reports whether an address that packets leave by is announced without strangers:
// the network is too small to have any, and there is other reason to trust it, or no way to test it.
func (p *Presence) isExempt(h prefix.Host) bool {
	if p.remembered >= smallNetwork || p.awaitsKnocks() {
		return false
	}
	// Where peers knock, they would have come. Earlier releases do so only in a tiny network, and don't say so.
	door := p.door(h)
	knocks := p.peersKnock() || door.knocked != longAgo && p.remembered < tinyNetwork
	return p.local(h) != nil || h == p.advertised[familyOf(h)] || !knocks && (h == p.mapped || door.entered != longAgo || p.nobodyKnocks())
}

// isEarly reports whether a stranger who came at this time may well have been a contact of the last run.
func (p *Presence) isEarly(came time.Duration) bool {
	return p.remembered < smallNetwork && came < p.started+contactPeriod/2
}

// isOpen reports whether to announce an address that packets leave by. Only one that has worked
// before, or is vouched for and awaits no knock, has the benefit of the doubt while on probation.
func (p *Presence) isOpen(h prefix.Host) bool {
	door := p.door(h)
	trusted := p.stands(door.entered) || door.entered != longAgo && !p.isEarly(door.entered) || p.isVouched(h) && !p.awaitsKnocks()
	return trusted && p.x.Now() < p.probationEnds(door.due) || p.isExempt(h)
}

// leavesElsewhere reports whether the node's packets of a family do not leave by its candidate.
func (p *Presence) leavesElsewhere(family int) bool {
	candidate := p.candidateIn(family)
	return family == ipv4 && p.Rewritten() || !candidate.IsZero() && !p.stands(p.echoed[family].of(candidate))
}

// wantsStranger reports whether to ask a peer to have the node pinged where it sees it.
func (p *Presence) wantsStranger(peer exchange.Contact) bool {
	undecided := !p.isTold() && !p.hasVoted()
	door := p.door(peer.Observed)
	if !p.seenAtOwn(peer) && !undecided {
		return false
	}
	// While the node tells peers another port, the reply to any ping announces the node, so none is sent for.
	if told := p.addressFor(peer); !told.IsZero() && !p.isCandidate(told) && told != peer.Observed {
		return false
	}
	// The node has called them all by now, and would only use up the help that a newcomer needs.
	if p.remembered < tinyNetwork && door.knocked == longAgo && p.nobodyKnocks() {
		return false
	}
	if door.knocked == longAgo && p.peersKnock() && p.isEarly(p.x.Now()) {
		return p.mayAsk(longAgo)
	}
	// To a node without a NAT they mostly come unasked, so it waits for half of the probation.
	if peer.Direct && p.isOpen(peer.Observed) && p.x.Now() < p.probationEnds(door.due)-probationTime/2 {
		return false
	}
	return p.mayAsk(door.due)
}

// SparesStrangers reports whether the node should call nobody but its seeds for now. The peers of a node that
// can't knock seldom can. In a tiny network it has soon called them all, and none is left to be its stranger.
func (p *Presence) SparesStrangers(required float64) bool {
	needsOne := !p.isTold() && len(p.locals) == 0 && p.enteredRouter() == longAgo
	return needsOne && p.knocker.knock == nil && required < tinyNetwork && p.x.Now() < p.began+spareTime
}

// wantsVisit reports whether to ask a peer to ping the candidate. Wanted says that
// the peer has asked for the node's address.
func (p *Presence) wantsVisit(peer exchange.Contact, wanted bool) bool {
	candidate := p.addressFor(peer)
	switch {
	case candidate.IsZero() || candidate == peer.Observed:
		return false
	case candidate != p.advertised[familyOf(candidate)] && !sameIP(candidate, peer.Observed):
		// Only the operator may tell peers an IP address that they don't see: a VPN may be hiding it.
		return false
	case p.leavesElsewhere(familyOf(candidate)) || !p.isCandidate(candidate):
		return wanted || p.mayAsk(p.visitDue(candidate))
	}
	// This peer has no hole to the candidate, so its visit is a test too.
	return wanted && (p.isOpen(candidate) || p.isHeldBack(candidate))
}

// NoteCall notes a host that the node writes to.
func (p *Presence) NoteCall(h prefix.Host) {
	p.contacts.add(p.x.Now(), h.AnyPort())
	// This starts well before it is needed, since a memory can shrink.
	if p.remembered < knockNetwork {
		p.contacts.add(p.x.Now(), h)
	}
}

// hasMet reports whether the node has noted that it has lately written to a host's IP address.
func (p *Presence) hasMet(h prefix.Host) bool { return p.contacts.has(p.x.Now(), h.AnyPort()) }

// MetFlags returns those that tell a host whether the node has written to it, as far as it knows.
// Only release 0.8 reads Unmet.
func (p *Presence) MetFlags(h prefix.Host) wire.Flags {
	switch {
	case p.hasMet(h):
		return wire.Met
	case p.x.Now() >= p.forgot+contactPeriod/2:
		return wire.Unmet
	}
	return 0
}

// classify reports whether a caller is a stranger, or a contact that knocks.
func (p *Presence) classify(from prefix.Host) (stranger, knock bool) {
	stranger = !p.hasMet(from)
	return stranger, !stranger && p.remembered < smallNetwork && !p.contacts.has(p.x.Now(), from)
}

// NoteCaller notes the source of a request that the node replies to, since the reply keeps its hole open.
func (p *Presence) NoteCaller(from prefix.Host) {
	if stranger, knock := p.classify(from); !stranger && !knock || p.noting.Take(p.x.Now()) {
		p.NoteCall(from)
	} else if stranger {
		p.forgot = p.x.Now()
	}
}

// NoteChallenge notes the address that a challenge names.
func (p *Presence) NoteChallenge(target prefix.Host) {
	if !p.isCandidate(target) {
		return
	}
	family := familyOf(target)
	if p.x.Now() >= p.probationEnds(p.visitDue(target)) && p.leavesElsewhere(family) {
		p.Renew()
	}
	p.visited[family] = sighting{target, p.x.Now()}
}

// visitDue returns when a candidate that packets do not leave by next goes on probation.
func (p *Presence) visitDue(h prefix.Host) time.Duration {
	return p.visited[familyOf(h)].of(h) + restTime
}

// source returns the address by which the node's packets of a family leave, or zero.
func (p *Presence) source(family int) prefix.Host {
	if family == ipv6 {
		return p.bound(ipv6)
	}
	if p.Rewritten() {
		return prefix.Host{}
	}
	return cmp.Or(p.voted, p.bound(ipv4))
}
