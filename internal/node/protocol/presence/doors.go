package presence

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A node can have several addresses, of which only some are open: a router may forward one port and send from
// another, and a host may have two uplinks, or a temporary IPv6 address. A packet does not show at which it
// came in, so every ping and challenge names its target, and a stranger counts only for that.

const (
	// mostLocals is more addresses than a host uses. Linux gives each interface up to 16 of IPv6.
	mostLocals = 36
	// A local address has been replaced once peers have seen only others of its family for replacedAfter.
	replacedAfter = 20 * time.Second
)

// door records the strangers that have come in by an address.
type door struct {
	// entered is when the last one came, or longAgo.
	entered time.Duration
	// due is when the address next goes on probation, or longAgo if it waits for a renewal.
	due time.Duration
	// knocked is when a knock last came by this very address, or longAgo. One of before the last failed probation does not count.
	knocked time.Duration
}

func shutDoor(due time.Duration) door {
	return door{entered: longAgo, due: due, knocked: longAgo}
}

// local is an address of the host itself at which peers see the node, with no NAT between.
type local struct {
	sighting
	door
}

// doors holds a door for each of the node's addresses.
type doors struct {
	// locals has the oldest first.
	locals []local
	// A router's doors outlast a change of its IP address, as its forwarded ports do.
	// So each family has one for the socket's port, and one for any other.
	ownPort, otherPort [families]door
}

func newDoors() doors {
	shut := [families]door{shutDoor(longAgo), shutDoor(longAgo)}
	return doors{ownPort: shut, otherPort: shut}
}

func (p *Presence) door(h prefix.Host) *door {
	switch l := p.local(h); {
	case l != nil:
		return &l.door
	case h.Port == p.port:
		return &p.ownPort[familyOf(h)]
	}
	return &p.otherPort[familyOf(h)]
}

// enteredRouter returns when a stranger last came in through an IPv4 router, or longAgo.
func (d *doors) enteredRouter() time.Duration {
	return max(d.ownPort[ipv4].entered, d.otherPort[ipv4].entered)
}

func (d *doors) local(h prefix.Host) *local {
	for i := range d.locals {
		if d.locals[i].host == h {
			return &d.locals[i]
		}
	}
	return nil
}

// bound returns a family's oldest local address, so that a host with two does not waver between them, or zero.
func (d *doors) bound(family int) prefix.Host {
	for _, l := range d.locals {
		if familyOf(l.host) == family {
			return l.host
		}
	}
	return prefix.Host{}
}

// noteLocal notes that a peer has named the local address at which its packet arrived.
func (p *Presence) noteLocal(h prefix.Host) {
	now := p.x.Now()
	p.locals = slices.DeleteFunc(p.locals, func(l local) bool {
		return l.host != h && l.host.Family() == h.Family() && now-l.at >= replacedAfter
	})
	if l := p.local(h); l != nil {
		l.at = now
	} else if len(p.locals) < mostLocals {
		// The address of the first reply has been on probation since the start. A later one gets its own probation.
		due := longAgo
		if p.answered {
			due = now
		}
		p.locals = append(p.locals, local{sighting{h, now}, shutDoor(due)})
	}
}

// forgetLocals is for when a peer has replied. An address at which none has for long is then gone.
func (p *Presence) forgetLocals() {
	p.locals = slices.DeleteFunc(p.locals, func(l local) bool { return !p.stands(l.at) })
}

// NoteArrival notes a ping or a challenge that has arrived at a local address, before the node replies.
func (p *Presence) NoteArrival(from, local prefix.Host, packet *wire.Packet) {
	target := packet.Host
	if target == local && p.x.Rules.Admits(local) && p.x.Rules.Counts(local) {
		p.noteLocal(local)
	}
	stranger, otherPort := p.classify(from)
	knock := otherPort && packet.Kind == wire.Ping && packet.Nonce == wire.Nonce{}
	// Only the caller knows whether the node's last run has left a hole open for it.
	stranger = stranger && (packet.Flags&wire.Met == 0 || p.x.Now() >= p.started+contactPeriod/2)
	if stranger {
		p.stranger = p.x.Now()
	}
	if (stranger || knock) && !target.IsZero() && p.couldLead(target, from, local) {
		p.enter(target, knock)
	}
	p.noteVisit(from, packet)
}

// couldLead reports whether a packet for the target could have come as this one did. A caller may lie, but
// no router sends it on to another family, and one for an address of the host itself arrives there.
func (d *doors) couldLead(target, from, local prefix.Host) bool {
	return target == local || d.local(target) == nil && target.Family()&(from.Family()|local.Family()) != 0
}

// enter lets a stranger in. If that opens the address that packets leave by, the node announces itself anew.
func (p *Presence) enter(target prefix.Host, knock bool) {
	now, d := p.x.Now(), p.door(target)
	if source := p.source(familyOf(target)); !source.IsZero() && p.door(source) == d && !p.isOpen(source) {
		p.Renew()
	}
	if !p.stands(d.entered) {
		*d = shutDoor(longAgo)
	}
	d.entered, d.due = now, now+restTime
	if knock {
		d.knocked = now
	}
}
