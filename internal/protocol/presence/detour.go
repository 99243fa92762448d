package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A router sends a peer's packets wherever it sent the last one, whatever it forwards. So after a move within a
// home, or beside a node that has its port, the forwarded port can be open to all but the peers of a small network.
// Knocks get in there, and show that the node is meant to be sampled. It then takes a detour: it announces
// the port that its packets leave by, where its own calls let those peers in.
//
// It takes most peers to begin a detour, and the vote to choose its port. But newcomers get in, and may come
// to be most. So one peer that is still shut out keeps it, which gains a liar no address but the node's own.

const (
	// detourAfter is longer than peers take to confirm a port that works.
	detourAfter = 30 * time.Second
	// A peer that stays away for shutOutAfter has not just lost a packet.
	shutOutAfter = 4 * visitPeriod
)

type detour struct {
	// clear is when the node last had no reason for one.
	clear time.Duration
	taken bool
	// by is where the last one led, and when a peer last needed that although most come to the forwarded port.
	by     sighting
	absent absentee
}

// absentee is a peer that has not come to the forwarded port since a time. It is asked again until it does, or falls silent.
type absentee struct {
	exchange.Contact
	since, asked, heard time.Duration
}

// ownPortAside returns the guess, or in a small network a port of the same router that is advertised or mapped.
func (p *Presence) ownPortAside() prefix.Host {
	if own := p.candidate(); !p.voted.IsZero() && own != p.voted && sameIP(own, p.voted) && p.remembered < smallNetwork {
		return own
	}
	return p.guess()
}

// unconfirmed returns that port, unless most peers come to it. A few prove nothing: the router has no old flow for a newcomer.
func (p *Presence) unconfirmed() prefix.Host {
	if p.visits.passed {
		return prefix.Host{}
	}
	return p.ownPortAside()
}

// onlyKnocksCome reports whether that port has lately had a knock.
func (p *Presence) onlyKnocksCome() bool {
	own := p.unconfirmed()
	return !own.IsZero() && p.stands(p.door(own).knocked)
}

// visitFlags returns those that ask a peer to visit an address of the node.
func (p *Presence) visitFlags(h prefix.Host) wire.Flags {
	if (h == p.unconfirmed() && p.remembered < smallNetwork || p.visits.passed && p.needsKnocks(h)) && p.x.Now() >= p.door(h).knocked+restTime/2 {
		return wire.Introduce | wire.Knocks
	}
	return wire.Introduce
}

// noteAbsence takes a peer that was asked to that port, and has not come.
func (p *Presence) noteAbsence(peer exchange.Contact) {
	d, now := &p.detour, p.x.Now()
	if !d.by.host.IsZero() && peer.Observed == d.by.host && (d.absent.Host.IsZero() || now-d.absent.heard >= restTime) {
		d.absent = absentee{peer, now, now, now}
	}
}

func (p *Presence) followAbsentee() {
	d, now := &p.detour, p.x.Now()
	own := p.ownPortAside()
	if d.absent.Host.IsZero() || !p.stands(d.absent.heard) || d.absent.Observed != p.voted || own.IsZero() || p.remembered >= smallNetwork || !p.Offered() {
		d.absent = absentee{}
		return
	}
	if now-d.absent.asked >= visitPeriod {
		d.absent.asked = now
		p.invite(d.absent.Contact, own)
	}
	// Everyone stays away from a port that has been closed.
	if p.visits.passed && now-d.absent.since >= shutOutAfter {
		d.by.at = now
	}
}

func (p *Presence) followDetour() {
	d, now := &p.detour, p.x.Now()
	p.followAbsentee()
	if !p.onlyKnocksCome() && now >= d.by.of(p.voted)+restTime {
		d.clear = now
	}
	if taken := now-d.clear >= detourAfter; taken != d.taken {
		d.taken, p.leaving = taken, now+leaveTime
		p.Renew()
	}
	if d.taken && d.by.host != p.voted {
		d.by = sighting{p.voted, longAgo}
	}
}

func (p *Presence) isDetour(h prefix.Host) bool { return p.detour.taken && h == p.voted }
