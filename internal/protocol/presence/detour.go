package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// A router sends a peer's packets wherever it sent the last one, whatever it forwards. So after a move within a
// home, or beside a node that has its port, the forwarded port can be open to all but the peers of a small network.
// Knocks get in there, and show that the node is meant to be sampled. It then takes a detour: it announces
// the port that its packets leave by, where its own calls let those peers in.

// detourAfter is longer than peers take to confirm a port that works.
const detourAfter = 30 * time.Second

type detour struct {
	// clear is when the node last had no reason for one.
	clear time.Duration
	taken bool
}

// ownPortAside returns the guess, or in a small network the same port if it is advertised or mapped.
func (p *Presence) ownPortAside() prefix.Host {
	if own := withPort(p.voted, p.port); !p.voted.IsZero() && own != p.voted && p.isCandidate(own) && p.remembered < smallNetwork {
		return own
	}
	return p.guess()
}

// unconfirmed returns that port, unless most peers come to it. A few prove nothing: the router has no old flow for a newcomer.
func (p *Presence) unconfirmed() prefix.Host {
	if p.visits[ipv4].passed {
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
	if h == p.unconfirmed() && p.remembered < smallNetwork && p.x.Now() >= p.door(h).knocked+restTime/2 {
		return wire.Introduce | wire.Knocks
	}
	return wire.Introduce
}

func (p *Presence) followDetour() {
	d, now := &p.detour, p.x.Now()
	if !p.onlyKnocksCome() {
		d.clear = now
	}
	if taken := now-d.clear >= detourAfter; taken != d.taken {
		d.taken, p.leaving = taken, now+leaveTime
		p.Renew()
	}
}

func (p *Presence) isDetour(h prefix.Host) bool { return p.detour.taken && h == p.voted }
