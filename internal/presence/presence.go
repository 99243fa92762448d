// Package presence gets a node sampled: it finds out which address is the node's
// own and whether strangers can reach it there, and tells the peers that want to know.
// It has no say in whether the node serves, nor in which prefix holds a slot.
package presence

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/limit"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/view"
	"github.com/tessellate/peersample/internal/wire"
)

const (
	// In its first newsTime a node asks newsRate peers a second whether they want to
	// hear that it has come. They tell the rest.
	newsTime = time.Minute
	newsRate = 10
	// claimTime is how long after asking to be pinged at its address a node expects that.
	claimTime = 10 * time.Second

	never = time.Duration(math.MaxInt64)
)

// Presence is what a node knows and tells of itself.
type Presence struct {
	x    *exchange.Exchange
	view *view.View

	// offered says whether the node may be returned, until it changes at flips.
	offered bool
	flips   time.Duration
	// renewed is when it last became new, and news paces its saying so.
	renewed time.Duration
	news    limit.Bucket
	// claimed is until when a ping may be one that the node has asked for.
	claimed time.Duration
	// seated is when a peer last challenged the node in order to seat it.
	seated time.Duration

	address
	strangers
}

// New returns the presence of a node that has just started. One with seeds keeps quiet at first.
func New(x *exchange.Exchange, v *view.View, advertise prefix.Host, hasSeeds bool) *Presence {
	now := x.Now()
	p := &Presence{
		x: x, view: v, offered: true, flips: never, renewed: now, news: limit.NewBucket(now, newsRate, 4*newsRate), claimed: now, seated: never,
		address: address{advertised: advertise, fairSince: never, nextVote: now}, strangers: newStrangers(x, hasSeeds && advertise.IsZero()),
	}
	x.Called = p.noteContact
	return p
}

// Advance does what is due. Remembered is the memory's size, and fair says that
// attackers can't be most of the draws.
func (p *Presence) Advance(remembered int, fair bool) {
	if p.x.Now() >= p.flips {
		p.SetOffered(!p.offered, 0)
	}
	p.small = remembered < strangerFloor
	p.vote(fair)
}

// Renew makes the node announce itself as a new one would.
func (p *Presence) Renew() { p.renewed = p.x.Now() }

// SetOffered sets whether the node may be returned as a sample. At until that
// becomes the opposite, or never if that is zero.
func (p *Presence) SetOffered(offered bool, until time.Duration) {
	// Peers forget a host that declines.
	if offered && !p.offered {
		p.Renew()
	}
	if p.offered, p.flips = offered, until; until == 0 {
		p.flips = never
	}
}

// Offered reports whether the node may be returned as a sample.
func (p *Presence) Offered() bool { return p.offered != (p.x.Now() >= p.flips) }

// ReplyFlags returns the flags that every reply carries.
func (p *Presence) ReplyFlags() wire.Flags {
	if p.Offered() {
		return 0
	}
	return wire.NotServing
}

// PingFlags returns those of the reply to a ping.
func (p *Presence) PingFlags() wire.Flags {
	if p.Offered() && p.x.Now() < p.claimed {
		return wire.Announce
	}
	return p.ReplyFlags()
}

// ChallengeFlags returns the flag that tells a challenged peer that the node is new.
func (p *Presence) ChallengeFlags() wire.Flags {
	if now := p.x.Now(); p.Offered() && now-p.renewed < newsTime && p.news.Take(now) {
		return wire.Announce
	}
	return 0
}

// PullFlags returns the flag that asks a peer to remember the node, if it should.
func (p *Presence) PullFlags(peer exchange.Contact) wire.Flags {
	if p.seenAtOwn(peer) && p.mayAnnounce(peer.Direct) {
		return wire.Announce
	}
	return 0
}

func (p *Presence) mayAnnounce(direct bool) bool {
	return p.Offered() && (p.called || p.presumedReachable(direct || !p.advertised.IsZero()))
}

// Greet tells a peer that has just replied whatever it needs to know. Wanted says
// that the peer has asked for the node's address.
func (p *Presence) Greet(peer exchange.Contact, wanted bool) {
	p.noteReply(peer)
	push := wire.Packet{Kind: wire.Push, Cookie: peer.Cookie}
	switch {
	case !wanted || !p.mayAnnounce(peer.Direct):
	case p.seenAtOwn(peer):
		push.Flags = wire.Announce
	case !p.advertised.IsZero():
		// The node's packets leave from another address than the one that reaches it. So
		// it has the peer ping that one, and announces itself in the reply.
		push.Flags, push.Host, p.claimed = wire.Introduce, p.advertised, p.x.Now()+claimTime
	}
	if p.wantsCheck(peer.Direct) {
		push.Flags |= wire.Check
	}
	if push.Flags != 0 {
		p.x.Call(peer.Host, &push)
	}
}

// NoteSeating notes that a peer has challenged the node in order to return it.
func (p *Presence) NoteSeating() {
	if p.Offered() {
		p.seated = p.x.Now()
	}
}

// LastSeated returns when that last happened, if ever.
func (p *Presence) LastSeated() (time.Duration, bool) {
	if p.seated == never {
		return 0, false
	}
	return p.seated, true
}
