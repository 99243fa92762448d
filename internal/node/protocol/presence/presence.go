// Package presence gets a node sampled: it finds out which address is the node's
// own and whether callers get through there, and tells the peers that want to know.
// It has no say in whether the node serves, nor in which prefix holds a slot.
//
// A setting, a name or a router only proposes an address (address.go). Peers
// confirm it, and their word expires, so it is tested again for ever (probation.go).
//
// Nobody can make a node announce or sign for another's address. But a node that can't be reached is sometimes
// announced, which wastes some of its peers' draws:
//
//   - From 4,096 prefixes on, a public address is announced untested in the first minute. Under that size an address is
//     announced untested where no peer can test it, and so is one whose NAT filters only by IP address.
//   - After a restart behind a closed NAT, a contact of the last run passes for a stranger unless it says that it is none.
//   - A hostile peer that keeps its way through a closed NAT open for ten minutes passes for a stranger too.
//
// A node whose router changes its port goes by pings from peers that it has picked. Attackers can mislead it while they
// are all that it has ever reached, unless its operator sets an address. Only an IPv4 outside address is learned.
package presence

import (
	"iter"
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// In its first newsTime a node asks newsRate peers a second, and newsBurst at
	// once, whether they want to hear that it has come. They tell the rest.
	newsTime  = time.Minute
	newsRate  = 10
	newsBurst = 40
	// expectTime is how long after asking to be pinged at its address a node expects that.
	expectTime = 10 * time.Second

	// never and longAgo lie beyond every real time, with room to add to longAgo.
	never   = time.Duration(math.MaxInt64)
	longAgo = time.Duration(math.MinInt64 / 2)
)

// Config is what a node is told about itself.
type Config struct {
	// Advertise is the operator's proposal for the outside address, or zero.
	Advertise prefix.Host
	// Port is the one that the node listens on, or zero if it is not known.
	Port uint16
	// Knock, if set, pings a host once from another port than the node's. It must not block, and calls NoteKnock later.
	Knock func(prefix.Host)
	// OnePort says that the node has no other port.
	OnePort bool
}

// View gives the slot holders: verified peers that attackers could not choose.
type View interface {
	Holders() iter.Seq2[*exchange.Peer, exchange.Contact]
	RandomHolder() (exchange.Contact, bool)
}

// Presence is what a node knows and tells of itself.
type Presence struct {
	x    *exchange.Exchange
	view View

	// started is when the node did, renewed when it last became new, and news limits how often it says so.
	started, renewed time.Duration
	news             limit.Bucket
	// Until expectUntil, a ping may be one that the node has asked for.
	expectUntil time.Duration
	// seatings has the prefixes that last seated the node, the oldest first, and stranger is when one last called.
	seatings []seating
	stranger time.Duration
	// fair says that attackers can't be most of the draws.
	fair bool
	// couldVote is when the holders' vote could last have had a winner, and at first the start.
	couldVote time.Duration

	standing
	address
	probation
	doors
	pool
	canvass    canvass
	contacts   contacts
	introducer introducer
	knocker    knocker
}

// New returns the presence of a node that has just started.
func New(x *exchange.Exchange, view View, config Config) *Presence {
	now := x.Now()
	return &Presence{
		x:           x,
		view:        view,
		standing:    newStanding(),
		couldVote:   now,
		started:     now,
		renewed:     now,
		news:        limit.NewBucket(now, newsRate, newsBurst),
		expectUntil: now,
		stranger:    longAgo,
		address:     newAddress(now, config),
		probation:   newProbation(now),
		doors:       newDoors(),
		contacts:    newContacts(x),
		introducer:  newIntroducer(x),
		knocker:     knocker{knock: config.Knock, onePort: config.OnePort, nextTest: now},
	}
}

// Advance does what is due. Remembered is the memory's size, and required the number of prefixes that the node
// must reach. Fair says that attackers can't be most of the draws.
func (p *Presence) Advance(remembered int, required float64, fair bool) {
	if p.x.Now() >= p.offered.flips {
		p.SetOffered(!p.offered.value, 0)
	}
	if p.Standing().Standby {
		p.stoodBy = p.x.Now()
	}
	p.remembered, p.required, p.fair = remembered, required, fair
	p.launched = p.launched || remembered >= fewestPeers
	p.followKnocks()
	if fair && !p.tooFew {
		p.couldVote = p.x.Now()
	}
	p.vote(fair)
	p.askForVisit()
	p.testKnocks()
}

// Renew makes the node announce itself as a new one would, and puts its address on probation again.
func (p *Presence) Renew() { p.renewed = p.x.Now() }

// PingFlags returns those of the reply to a ping.
func (p *Presence) PingFlags() wire.Flags {
	if p.Offered() && p.x.Now() < p.expectUntil {
		return wire.Announce | p.standbyFlag()
	}
	return p.ReplyFlags()
}

// isNew also holds for a node that has left standby, where it may have lost its places in others' memories.
func (p *Presence) isNew() bool {
	now := p.x.Now()
	return now < p.renewed+newsTime || now < p.stoodBy+newsTime && !p.Standing().Standby
}

// ChallengeFlags returns the flags that tell a challenged peer that the node is new, or on standby.
func (p *Presence) ChallengeFlags() wire.Flags {
	now := p.x.Now()
	if !p.Offered() || !p.isNew() || !p.news.Has(now) {
		return p.standbyFlag()
	}
	p.news.Spend(now)
	return wire.Announce | p.standbyFlag()
}

// PullFlags returns the flags that ask a peer to remember the node, if it should.
func (p *Presence) PullFlags(peer exchange.Contact) wire.Flags {
	if p.Offered() && p.seenAtOwn(peer) && p.isOpen(peer.Observed) {
		return wire.Announce | p.standbyFlag()
	}
	return 0
}

// Greet tells a peer that has just replied whatever it needs to know. Wanted says
// that the peer has asked for the node's address.
func (p *Presence) Greet(peer exchange.Contact, wanted bool) {
	p.noteReply(peer)
	p.noteAnswered()
	if !p.Offered() {
		return
	}
	push := wire.Packet{Kind: wire.Push, Cookie: peer.Cookie}
	if wanted {
		push.Flags = p.PullFlags(peer)
	}
	if p.wantsStranger(peer) {
		push.Flags |= wire.Check
	}
	if p.wantsVisit(peer, wanted) {
		// The peer pings the address, and the node announces itself in the reply.
		// So the peer remembers the address only if it works, in both directions.
		push.Host = p.addressFor(peer)
		push.Flags |= p.visitFlags(push.Host)
		p.expectUntil = p.x.Now() + expectTime
	}
	if push.Flags != 0 {
		p.x.Call(peer.Host, &push)
	}
}
