package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A node stands in one of three ways. It is offered; or it is on standby, and peers count it for
// their floor but return it only as far as the floor needs it; or it is withdrawn, and peers forget it.
//
// A node that can't vote goes on standby if its own settings say that the network votes. What its
// peers claim has no say in that, since attackers gain by each honest node that is passed over.

const (
	// The share on standby is averaged over about standbyDraws. It is only shown, so it can be slow and steady.
	standbyDraws = 512
	// withdrawnTime is how long a node that serves remembers that a peer has withdrawn.
	withdrawnTime = 2 * time.Minute
	// maxWithdrawn is a fifth of the largest network, which is what it takes to halt one.
	maxWithdrawn = 4096
)

// Standing says whether a node is returned to others' clients, and how its peers stand.
type Standing struct {
	// Answering says that an application answers polls, and NetworkVotes that the network expects one to.
	Answering, NetworkVotes bool
	// Standby says that the node is on standby: as it was set, or since it can't vote in a network that does.
	Standby bool
	// StandbyShare is that of the latest draws which were on standby.
	StandbyShare float64
	// Withdrawn counts the prefixes whose last reply was that they are not serving.
	Withdrawn int
}

// lease is a setting that becomes its opposite at a time.
type lease struct {
	value bool
	flips time.Duration
}

// newLease returns one that never flips if until is zero.
func newLease(value bool, until time.Duration) lease {
	if until == 0 {
		until = never
	}
	return lease{value, until}
}

func (l lease) at(now time.Duration) bool { return l.value != (now >= l.flips) }

type standing struct {
	offered, standby lease
	// answering is until when the application answers polls.
	answering time.Duration
	// stoodBy is when the node was last on standby.
	stoodBy time.Duration
	// standbyShare is of the latest draws.
	standbyShare float64
	networkVotes bool
	// withdrawn has when each prefix last said that it is not serving.
	withdrawn map[prefix.Key]time.Duration
}

func newStanding() standing {
	return standing{offered: newLease(true, 0), standby: newLease(false, 0), answering: longAgo, stoodBy: longAgo, withdrawn: map[prefix.Key]time.Duration{}}
}

// SetOffered sets whether the node may be returned as a sample. At until that
// becomes the opposite, or never if that is zero.
func (p *Presence) SetOffered(offered bool, until time.Duration) {
	// Peers forget a host that declines.
	if offered && !p.offered.value {
		p.Renew()
	}
	p.offered = newLease(offered, until)
}

// SetStandby sets whether the node is on standby even while it can vote. Until is as in SetOffered.
// To end standby until a time is a lease, which counts as answering polls.
func (p *Presence) SetStandby(standby bool, until time.Duration) {
	p.standby = newLease(standby, until)
}

// SetAnswering sets until when the application answers polls.
func (p *Presence) SetAnswering(until time.Duration) { p.answering = until }

// SetNetworkVotes sets whether the node is on standby while no application answers polls.
func (p *Presence) SetNetworkVotes(votes bool) { p.networkVotes = votes }

// Offered reports whether the node may be returned as a sample.
func (p *Presence) Offered() bool { return p.offered.at(p.x.Now()) }

// Standing returns how the node and its peers stand.
func (p *Presence) Standing() Standing {
	now := p.x.Now()
	s := Standing{Answering: now < p.answering, NetworkVotes: p.networkVotes, StandbyShare: p.standbyShare, Withdrawn: len(p.withdrawn)}
	// An application that votes over connections of its own can say only by a lease that it is there.
	if leased := !p.standby.value && p.standby.flips != never && now < p.standby.flips; leased && s.NetworkVotes {
		s.Answering = true
	}
	s.Standby = p.standby.at(now) || s.NetworkVotes && !s.Answering
	return s
}

// ReplyFlags returns the flags that every reply carries.
func (p *Presence) ReplyFlags() wire.Flags {
	if p.Offered() {
		return 0
	}
	return wire.NotServing
}

// AnswerFlags returns those of the answer to a challenge.
func (p *Presence) AnswerFlags() wire.Flags { return p.ReplyFlags() | p.standbyFlag() }

func (p *Presence) standbyFlag() wire.Flags {
	if p.Standing().Standby {
		return wire.Standby
	}
	return 0
}

// NoteDraw notes the flags in the answer of a winner that was drawn while the node served.
func (p *Presence) NoteDraw(flags wire.Flags) {
	limit.NoteShare(&p.standbyShare, standbyDraws, flags&wire.Standby != 0)
}

// NoteSettled notes a reply to any request of the node's.
func (p *Presence) NoteSettled(r *exchange.Reply) {
	// The exchange marks an answer under the node's own key as not serving, though its sender has said no such thing.
	switch withdrawn := r.Flags&wire.NotServing != 0 && r.Peer.Key != p.x.Signer.Key(); {
	case withdrawn && len(p.withdrawn) < maxWithdrawn && !p.Is(r.Host):
		p.withdrawn[p.x.Rules.Of(r.Host)] = p.x.Now()
	case !withdrawn && len(p.withdrawn) > 0:
		delete(p.withdrawn, p.x.Rules.Of(r.Host))
	}
}

// ForgetWithdrawn forgets the peers that withdrew long ago. Nobody asks them again, so
// a node that is under its floor must not call it: they may be the reason.
func (p *Presence) ForgetWithdrawn() {
	for key, when := range p.withdrawn {
		if p.x.Now()-when > withdrawnTime {
			delete(p.withdrawn, key)
		}
	}
}
