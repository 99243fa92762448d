// Package exchange sends requests, matches replies to them, and answers other
// nodes' requests. Every packet of the sampler passes it, in and out. It knows nothing of the memory, the view or the reach.
//
// An attacker wants a reply to count that nobody asked for, or that is another's.
// So a reply counts only with its request's secret nonce, from the address that
// was asked, and an answer to a challenge only under a valid signature, box, tag or link. What one peer is
// told gives away nothing of another's exchange, and the node's own packet proves nothing.
package exchange

import (
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// familyTime is how long a reply shows that its address family works.
	familyTime = 20 * time.Second
	// openChallenges are served each second before quotas apply. The busiest honest node gets about 500.
	openChallenges = 1000
)

// Outbox takes the packets that a node sends.
type Outbox interface {
	// Send must copy the packet, and must not call back into the core. For a
	// reply, from is the local address that was contacted. Otherwise it is
	// zero, and the system chooses.
	Send(from, to prefix.Host, packet []byte)
}

// Link decides which replies a voter's uplink has room for. Package poll has it.
type Link interface {
	RoomToAnswer(now time.Duration, from prefix.Host, group prefix.Key, proven bool) (anyone, ifProven bool)
	Carry(now time.Duration, local, to prefix.Host, packet []byte) (atOnce, kept bool)
}

// Config is who the node is.
type Config struct {
	Network string
	Scheme  sign.Scheme
	Signer  sign.Signer
	// KeySeed is that of the Signer. Without it every Answer is signed, and cookies end with the run.
	KeySeed [32]byte
	// WallClock is the date at the start.
	WallClock   time.Time
	Rules       prefix.Rules
	ServicePort uint16
	ServiceKey  []byte
	// Routed are the address families that the host can send to.
	Routed prefix.Family
	// Every packet that leaves holds a NAT open. Called, if set, hears of each host that the node
	// writes to first, and Replied of each caller that it replies to.
	Called, Replied func(prefix.Host)
	// Met, if set, returns the flags that say whether either has lately heard of a host.
	Met func(prefix.Host) wire.Flags
	// Settled, if set, hears of every reply that ends a request.
	Settled func(*Reply)
}

// Exchange is a node's end of the wire. The other parts take from it the time of
// the call in progress, and the node's randomness.
type Exchange struct {
	Config
	Random   *rand.Rand
	Counters Counters
	// Link is nil until the node uses polls.
	Link Link

	network *wire.Network
	now     time.Duration
	out     Outbox
	// replied is until when IPv4, and IPv6, are known to work.
	replied    [2]time.Duration
	requests   requests
	verifier   verifier
	answerer   answerer
	keys       keys
	cookies    cookies
	stated     stated
	challenges limit.Gate
	// overflowEnds is when an overflow of the socket is forgotten.
	overflowEnds time.Duration

	// Scratch space, so that handling a packet allocates nothing.
	incoming           wire.Packet
	reply              Reply
	buffer, transcript []byte
}

// New returns an exchange with no open request.
func New(cfg Config, random *rand.Rand, now time.Duration) *Exchange {
	x := &Exchange{
		Config: cfg, Random: random,
		network: wire.NewNetwork(cfg.Network), now: now, replied: [2]time.Duration{now, now}, overflowEnds: now,
		challenges: limit.NewGate(now, openChallenges, keyed.New(random)),
		stated:     stated{epoch: time.Duration(cfg.WallClock.UnixNano()) - now},
		buffer:     make([]byte, 0, wire.MaxPacket),
	}
	x.startCookies()
	return x
}

// Begin starts a call into the node. Out may be nil if the call sends nothing.
func (x *Exchange) Begin(now time.Duration, out Outbox) {
	if now-x.now > chainPause && !x.keys.votes {
		x.ForgetKeys()
	}
	x.now, x.out = now, out
}

// Now returns the time of the call in progress.
func (x *Exchange) Now() time.Duration { return x.now }

// Advance answers the step's challenges, and settles or repeats the node's own requests.
func (x *Exchange) Advance(hurry bool) {
	if x.keys.ring != nil {
		x.keys.ring.Advance(x.now)
	}
	x.AnswerAll()
	x.verifyAnswers(hurry)
	x.retryRequests()
}

// Admits reports whether the node may contact h and pass it on.
func (x *Exchange) Admits(h prefix.Host) bool {
	if x.Rules.Admits(h) {
		return h.Family()&x.Routed != 0
	}
	if h.Scope() == prefix.Private {
		x.Counters.PrivateAddresses++
	}
	return false
}

// Replying returns the address families in which a request has lately had a reply.
func (x *Exchange) Replying() (families prefix.Family) {
	for i, until := range x.replied {
		if x.now < until {
			families |= prefix.IPv4 << i
		}
	}
	return families & x.Routed
}

// Send replies to a caller, from the local address that it contacted. It gives the reply its cookie.
func (x *Exchange) Send(local, to prefix.Host, p *wire.Packet) {
	p.Cookie = x.CookieFor(to)
	x.NoteReply(to)
	x.buffer = x.network.AppendMarshal(x.buffer[:0], p)
	size, atOnce, kept := len(x.buffer), true, false
	if x.Link != nil {
		atOnce, kept = x.Link.Carry(x.now, local, to, x.buffer)
	}
	switch {
	case atOnce:
		x.send(local, to)
	case kept:
		x.countSent(size)
	}
}

// NoteReply is for a reply that leaves by another way than Send, as those of polls do.
func (x *Exchange) NoteReply(to prefix.Host) {
	if x.Replied != nil {
		x.Replied(to)
	}
}

// Call sends a packet that is not a reply.
func (x *Exchange) Call(to prefix.Host, p *wire.Packet) {
	if (p.Kind == wire.Ping || p.Kind == wire.Challenge) && x.Met != nil {
		p.Flags |= x.Met(to)
	}
	if x.Called != nil {
		x.Called(to)
	}
	x.buffer = x.network.AppendMarshal(x.buffer[:0], p)
	x.send(prefix.Host{}, to)
}

func (x *Exchange) send(local, to prefix.Host) {
	x.countSent(len(x.buffer))
	x.out.Send(local, to, x.buffer)
}

func (x *Exchange) countSent(size int) {
	x.Counters.Sent++
	x.Counters.SentBytes += uint64(size)
}
